# A job passed over a commit that was not applied yet

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core. Calls put 20 objects each, and their node was paused in mid-commit. A client read one of the objects, and then
started a job on the folder. The job ended as `done` having run for 1 to 3 of the 20, in 3 of 5 rounds.

**Cause.** A commit's writes exist once its home has decided it, and a reader that meets a staged row applies it. A job reads the shards' own rows, and
takes the versions of an earlier generation. A row that was applied after the generation had been raised counted as made after the job.

**Options.** Stamping the generation when a row is staged is not enough: the walk may pass the name before it has a version, and a round that is still open may commit after the `PUT` has returned.
A plain listing applies only the rows as far as its page reaches, and a whole listing costs as much as the job.

**Fix.** Before it reads the generations, `TriggerStarter` has every shard's staged rows under the prefix resolved as a reader would, by a scan that returns no entries.
A trigger with `existing` was right already, since its shards queue whatever is applied after the walk has begun. Backups read through scans, which resolve rows.

**Cost.** One more query of each shard for a job's start, which also needs the homes of the commits under its prefix. It needed every shard before. `Scan` has a new field.

**Tests.** `StagedRowsTest.meetingTheStagedRowsAppliesEveryCommittedOneAndWaitsForNoOther` fails with a plain page in that scan's place, and
`TriggerStarterTest.noJobIsSavedUntilTheCommittedWritesUnderItsPrefixHaveBeenApplied` without the call. The tester's script then showed it in 0 of 12 rounds.
