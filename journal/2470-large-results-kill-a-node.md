# A burst of large results kills a node

**Found** by an outside test of overload. 600 clients at once called a function that prints 250,000 bytes that are not UTF-8, and each became three. A node of 1 GiB ran out of heap in 3 of 3 runs, and one of 2 GiB with 1,200 clients.

**Cause,** by reading. `FunctionRun` gives back its reservation while the outcome still holds the output. That is copied into the ending and the command, which wait for the log, and nothing pays for them.

**Open.** No fix was tried, for want of time. The attempt's lease should pay for the ending and its copies until the commit ends, and the waiter until its reply is charged.

**Test.** `ResultMemoryTest`, expected to fail. It shows the unpaid ending, not the crash.
