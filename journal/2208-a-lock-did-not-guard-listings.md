# A lock did not guard what was listed

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core.

**How it showed.** Two programs each took a lock, saw by a listing that the other's copy was there, and deleted their own. Both copies were gone.

**Cause.** A lock checked only look-ups.

**Fix.** A row on each listed key would not have been enough: two programs could still each see an empty folder, and each add a file. So a run under a lock repeats its listings, those of `readdir` too, once its
rows are staged. Of two such rounds at least one meets the other's rows, and the younger gives way (`StagedRowResolver.scanAsRound`).

No row can hold a range, whose keys are in every shard. So a client's put that comes between that check and the decision, a few milliseconds later, counts as having come after the program.

**Tests.** `OvertakenCallsTest.aLockGuardsWhatWasListed`, `LateChangesTest.ofTwoRoundsThatAddToWhatTheOtherHasListedOnlyTheOlderCommits`, and `SerialProgramsTest`.

**Cost.** Such a run lists twice, and always takes a staged round. It is run again for as long as what it lists keeps changing, and may then fail as `conflict`.
