# A test took it that a holder never ships

> Bug, [testing](areas/testing.md).

**Found by** repeating the tests of real nodes on crowded cores. `ScriptsOnAClusterTest.aChangedScriptIsDeployed…` failed once, since a call that began on a storage node had moved.

**Cause.** The test was wrong. The policy `ship` goes to the least busy holder, which need not be the one that has the call. That is from reading: the failure did not print the trace.

**Fix.** Only the compute node has `ship`, and the storage nodes have `pull`. So each call stays or moves whatever the load, and the assertions are unchanged.
