# A voter that had left and come back refused to vote after a restart

> Bug, [replication](areas/replication.md).

## How it showed

In a random test of moves, splits, restarts and damage, a shard stayed without a leader although two sound voters were running and in touch.
One of them had left the shard, had been taken back, and had then restarted.

## Cause

A member that had been removed voted only once it had *applied* an entry from after its removal. A restart takes a state back to its last flush, and nothing more is applied without a leader.
So if it had caught up from the log, which a leader that has never flushed its state sends, it refused every candidate until the third voter returned. If that one was lost, the shard stayed down, and `revive` saw a majority.

## Fix

The rule now looks at the candidate's log, which must reach the entry that proved the removal. That replaces both of the old conditions. A removed replica's `past` has that entry's term in place of its own last one.
A log from after a later revival passes too, since its terms may be lower.

## Test

`NewcomersTest.aVoterThatLeftAndCameBackMakesAMajorityAfterARestart`. Without the fix its read failed after a minute. The random test's seed does not fix its timing, so it cannot be replayed.

## Cost

The meaning of one field of `past` has changed.

## What was tried against it

A second reader went through the rule with removed, damaged and revived groups, and found no way for it to elect a candidate who lacks a saved write within one era. A log from an earlier era with a higher term did pass it, and was refused only by the map, so eras are now compared first.
`RevivalTest.aFormerVoterCanComeBackToAGroupThatWasRevivedInAnEarlierTerm` covers the clause for revived groups. The replay of a log that this fix relies on had [an older bug](940-a-former-sole-voter-led-an-empty-shard.md).
