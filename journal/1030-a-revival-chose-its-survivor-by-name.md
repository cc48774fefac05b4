# A revival chose its survivor by name

> Bug, [replication](areas/replication.md).

## How it showed

A tester suspected it by reading, and the author's tests then lost a saved write that a running node still had.

## Cause

During a move a group has four voters, or three and a listener. If two were gone, `revive` took the first of the voters that were left, by name, whatever its log.

## Fix

Every host that is left says where its log ends, and the longest is revived, even a listener's. A node answers only once its disk is cleared and no change of a replica is under way,
so that one which is being revived does not pass for one that has nothing. If one is silent, `revive` says so and revives nothing.

A longer log can hold fewer keys. A voter that slept through a split may have the child's last copy in its old state. That one is preferred, as it was by chance before.

## Test

Three in `InterruptedMovesTest`, which failed without the fix. The author's first fix failed two of them, since a node that had just restarted was not told who is gone. One in `SplitsTest` guards the exception.

## Cost

A new call between nodes. A newcomer that is dead must be named too. After a revival from a listener, files that had not reached it cannot be read until the old voter rejoins or offers them.
Where the sleeper was preferred, the later writes to the parent's half were still lost. [Entry 1200](1200-a-revival-kept-only-one-half-of-a-split.md) ends that.

## What was tried against it

A tester killed two of three real nodes while a fourth was being filled. With shards that had split, all 500 objects were read afterwards. With shards that had not, it found [1100](1100-a-revival-took-a-neighbour-for-a-child.md).
