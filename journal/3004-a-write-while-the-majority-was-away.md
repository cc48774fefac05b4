# A test wrote once while its majority was away

> Bug, [testing](areas/testing.md).

**Found by** repeating the fault tests. `RevivalTest.theLastCopyCarriesOnEvenIfTheOthersComeBackWithMore` failed once in about ten runs, with `lost its place before a majority answered`.

**Cause.** The test was wrong. It stopped one follower, started the other, and sent one write. The leader had no majority until that start was over, and may step down meanwhile. An unknown outcome is then the right answer.
The report has no stack, so this is from reading: the test's other writes have a majority throughout.

**Fix.** That write is sent until it is saved. One test each of `OldDisksTest` and `OutOfRoomTest` had the same gap, and must write only once. They now wait for a read first. No assertion was removed.
