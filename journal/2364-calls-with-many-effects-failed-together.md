# Calls with many effects were accepted, and failed together

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of overload. Of 600 calls that arrived at once and each looked up 5,000 objects, 143 were accepted and all failed as `timed_out`. With 1,000 small writes each, 563 of 600 failed.

**Cause.** Admission prices a call by its own CPU time, so effects are free. Only a wait for a core or a key deferred acceptance. The accepted calls advanced side by side.

| Option | Verdict |
|---|---|
| Learn what a function's effects cost | The second case's earlier calls wrote one object, so no history would have told |
| **Bound the accepted calls that have shown many effects** | Chosen. A busy node accepts six of a function, or one for each core (`LongRunLimiter`). The rest are held back, and refused after 3 s unless they have reached their commits |

With three nodes on four cores, the same bursts then had 18 and 24 calls accepted, and none failed. Those with look-ups took 19 s, where four alone took 10 s, so nodes that share their cores have little slack.

**Test.** `LongRunLimiterTest`.

**Cost.** Most of such a burst gets 429, after 3 s of work that is thrown away. Cheap calls of the same function are held back with them, and so are refused if they take over 3 s.
