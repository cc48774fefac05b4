# The signer for Node.js dropped options that were given as a `Map`

> Bug, [clients](areas/clients.md).

**Found** by an outside test of the clients. The URL was valid, and published the whole picture without its blur.

**Cause.** The signer listed the options with `Object.keys`, and only their values went through the conversion that arguments get. `newId` missed a `Map`'s output likewise, and an expiry of NaN gave a URL that never expires.

**Fix.** Options and arguments pass through one conversion. It throws for what JSON would make empty or leave out, such as a promise, a function or `URLSearchParams`. An expiry must be a valid `Date`.
Java's signer takes only a `Map` and an `Instant`, so it cannot be given these.

**Test.** `NodeArgumentsTest`. **Cost.** Arguments are converted once more for their id.
