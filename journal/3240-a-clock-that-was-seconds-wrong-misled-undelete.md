# A clock that was seconds wrong misled `undelete`

> Bug, [store](areas/store.md).

**Problem.** A node believed its own clock within 15 minutes of the others'. With one clock 20 s behind, `undelete` restored 0 of 20 objects that were deleted through that node. With it 20 s ahead, it hid all 20. Both exited with 0.

**Options.** Ordering by versions cannot work, since each key counts alone and the user gives a time. So the dates must be right: the tolerance is now 2 s.

**The constant alone is not enough.** The node compared the answers with its time from before the question. Waiting 4 s for a first answer would then look like a clock that is 4 s behind, and date a minute of writes ahead. The others' time is now compared with the whole interval from the last question to its answers.

**Cost.** No more questions for a sound clock. A wrong one holds up writes for a comparison once a minute, as one that was 15 minutes wrong did. `undelete` can still be wrong about a change within about 2 s of `--at`, and does not name such objects.

**Tests.** `VerifiedWallClockTest.aClockThatIsSecondsWrongEitherWayMovesNoDate` and `aSlowAnswerIsNotTakenForAWrongClock`. The test's wall clocks now advance with its monotonic one, since a minute's standstill counts as a jump.
