# Under load, renditions got 200 and were cut short

> Bug, [load](areas/load.md).

**Found** by an outside test of overload. Of 1,500 clients, 382 got exactly one piece and a closed connection.

**Cause.** Each later piece needed one of the 512 places that new requests hold while they wait for computing.

**Fix.** Only first pieces count against those places. Later ones are bounded by the downloads that were admitted.

**Test.** `PieceFetchesTest`. **Cost.** None.
