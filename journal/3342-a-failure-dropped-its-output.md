# A failure dropped what it had printed

> Bug, [invocations](areas/invocations.md).

**Found** by a user whose script called `console.log` and then threw. Standard output is the result, and a failure has none, so the line was gone.

**Fix.** `HostState.fail` puts standard output at the start of the log, for every language and for a fork's tasks. It comes first because a record keeps the log's end, where the error and the stack are. A field of its own would have changed the record, every client and the console. Interleaving the two streams would have enlarged each continuation of a call that succeeds.

**Left.** What a C program still has in its own buffer is lost, as after a native crash. A failure that the platform decides, such as `timed_out`, has no run to take a log from.

**Test.** `JavaScriptTest.aFailureKeepsWhatTheScriptPrinted`.
