# A revival that was partly done said that nothing had changed

> Bug, [replication](areas/replication.md).

## How it showed

An outside check interrupted a `revive`. It got 503, and the command said "Nothing was changed", although one node had revived four shards for good.

## Cause

The endpoint took the silence of any survivor for a refusal of the whole request. `trust` did the same when one of several nodes was silent.

## Fix

An unfinished `revive` answers 504. So does `trust`, if it has trusted a node already, or if its call may yet run.

## Test

`UnansweredOperatorTest` sends both to a paused survivor, which may still act on them. It was seen to fail without the fix.

## Cost

None.
