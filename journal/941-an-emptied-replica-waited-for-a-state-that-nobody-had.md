# An emptied replica waited for a state that nobody could send

> Bug, [replication](areas/replication.md).

## How it showed

[Journal 56](56-damage-costs-one-replica.md) had admitted it, and a test showed it. One voter was dead, one had been emptied after damage, and the third had restarted before its first flush.
The third was elected and had every write, but the shard answered nothing.

## Cause

An emptied replica took no entries until it had been sent a state. The leader's state was empty, or so old that the emptied replica was alone in it, and could not move on without a commit.

## Fix

That rule was there to keep the replica from leading alone, which [is now prevented directly](940-a-former-sole-voter-led-an-empty-shard.md). So a replica that knows where its log ended catches up like any follower, from the log or from any state.
One that does not know still needs a snapshot, and gives no vote before that, so its leader has another voter to commit with.

## Test

`DamagedReplicasTest.anEmptiedReplicaMakesAMajorityWithOneThatHasJustRestarted` and `SoleFoundersTest.anEmptiedFounderMakesAMajorityWithAVoterThatHasJustRestarted`. Without the fix each read failed after a minute.

## Cost

An emptied replica may replay a whole log, of at most about 8,000 entries, in place of taking a state. `lacks_state` in a message now means only that the end of the log is unknown.
