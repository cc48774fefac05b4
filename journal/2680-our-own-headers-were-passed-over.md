# A put ignored `X-Driftwood-If-Version`

> Bug, [clients](areas/clients.md).

**Found** by an outside test of the clients.

**How it showed.** With a stale version, a put, a completion and a batch delete got 200, and replaced or deleted a newer write.

**Cause.** An operation refuses the headers that ask for something which it does not do, but that list had only S3's and HTTP's. `Driftwood-Notify` on a put was passed over too.

**Fix.** Every header that begins with `X-Driftwood-` or `Driftwood-` is refused unless the operation lists it, so a misspelt one is too. The three get 501.
Honouring the header there would have been a new feature, and has no meaning for a batch. Copies accept `X-Driftwood-Version`, since s3cmd sends its source's headers back.

**Test.** `ObjectApiTest.whatAnOperationWouldNotActOnIsRefused`. **Cost.** None.
