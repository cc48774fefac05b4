# One call within the limits times out on an idle cluster

**Found** by an outside test of overload, on nodes of 2 GiB. Writing a file of 58 MiB with `fwrite` failed as `timed_out`, and 54 passed. A fork with a heap of 170 MiB failed likewise, and 150 passed.

**Causes,** by reading. `OutputBuffer` grows by half, even past the limit, and pays four times its capacity. A fork has its parent, the encoded copy and a task in memory at once. Either way the budget refuses, and the call is tried again until its time is up.

**Open.** No fix was tried, for want of time. Keep a draft in pieces, release the parent's pages while its copy exists, and end a call that can never fit as `memory_limit`.

**Tests.** `OutputBufferTest` and `ForkTaskRouterTest.aParentAndItsCopyAreNotBothInMemory`, expected to fail. They show the causes on a small scale.
