# A sole voter acted on an entry before it was witnessed

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading [entry 151](151-a-recent-copy-passed-across-a-reboot.md), and then shown in tests. With its witness down, a shard's only voter left a write in doubt but returned it to a reader.
Once queries waited, the entry was still in its state and in a newcomer's, where it could start an invocation. A restore of that disk could have taken it back unnoticed.

## Cause

A sole voter commits and applies an entry as soon as it has synced it. Only the writer's reply, and later each query, waited for the witnesses.

## Fix

The wait has moved to the one place that they all depend on: a sole voter applies an entry only once a round has told of it (`SoleVoter`). It tells a newcomer of no commit beyond what it has applied.
The waits of writers and queries are gone. A replica that closes meanwhile applies the entry when it is next opened.

## Test

`RebootsTest.neitherASoleVoterNorItsNewcomerAppliesAnEntryThatItsWitnessesHaveNotHeardOf` was seen to fail without the wait, and when the newcomer's read barrier does not wait.
The limit on the commit that an append tells of has no test, since Ratis repeats the earlier append in that history.
`aSoleVoterShowsNoReaderAWriteThatItsWitnessesHaveNotHeardOf` still passes.

## Cost

A write waits for the same round as before. After a restart, a sole voter replays its log only once it has been cleared. Neither was measured.

## What was tried against it

A second reader traced closing, a revival, a split, a replay after a reboot and a refused write, and found no wait that closing does not end. That was by reading.
