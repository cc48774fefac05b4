# Slow uploads make accepted calls fail

> Bug, [load](areas/load.md).

**Found** by an outside test of overload. With 100 uploads at 80 KB/s on each node of 2 GiB, 20 of 20 calls that write 300 KB failed as `timed_out`. With 40 uploads all succeeded.

**Cause.** Functions' writes and clients' uploads share one budget in `ObjectWriter`, of about 80 places. An upload above 64 KiB/s keeps its place to its end, and admission does not see that budget.

**Fix.** Streamed bodies, whose senders decide how long they last, may hold only eight ninths of that budget. Writes whose bytes are all on the node may use all of it.

**Rejected.** Holding a step's memory only while it has bytes in it gains little: a slow sender's step always has some, and it is the only one of the four that is on the heap.

**Test.** `SlowUploadsTest`. **Cost.** A node of 1 GiB takes 72 clients' uploads at once, and took 81.
