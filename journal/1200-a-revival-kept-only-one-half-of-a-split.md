# A revival kept the newest writes of only one half of a split

> Bug, [replication](areas/replication.md).

## How it showed

The author of [entry 1030](1030-a-revival-chose-its-survivor-by-name.md) left it open, with a test. A voter slept through a split, a newcomer then joined the lower half, and the other two voters were lost.
The newcomer's later writes were gone after `revive`. This entry's author found two more ways by reading: the map has not heard of the split, or the newcomer has missed it too.

## Cause

A child without a replica could be born only from its revived parent. So one survivor had to be chosen for both halves.

## Fix

The longest log always wins the parent. Before that, each such child is revived by itself, from the newest copy that still has its keys: see `EmptyGroups`. That copy is only read.
Its state is checkpointed, the rest of its log is applied to the checkpoint, and the result appears in one step, already in a new era.

Two other ways were thought through and not built. Reviving the sleeper and then the newcomer lets the first take writes that the second loses. Giving the child an ordinary seed could fork it, if a lost holder returned.

`Revival` was one class of 431 lines. Now `GoneNodes` has the operator's word, `Survivors` chooses heirs, and `LocalRevival` is one node's part.

## Test

Three in `SplitsTest` were seen to fail without the fix, and a fourth guards grandchildren. On four real nodes, a holder slept through six splits, and two others were killed while a newcomer listened.
The first version of the fix lost 3 of 160 objects there, since it skipped the log's configurations, and a put of a file checks them. The tests' machine now checks them too, and caught that.
In the next run all 160 were listed, and the newcomer's later writes were kept. Seven files answered 503 at first, and were all read 50 s later, with `store.keep_replaced` at 40 s.

## Cost

New fields in two calls between nodes, and up to 2 s more for such a revival. The lower half's files that had not reached the newcomer cannot be read until the sleeper rejoins or offers them.

## What was tried against it

A tester ran four real nodes, of which one slept through a dozen splits while a newcomer was taking its place. Children whose parent had two hosts left were revived from the sleeper's copy.
Those whose parent had moved away were not: see [entry 1350](1350-a-child-was-revived-empty-after-its-parent-had-moved.md). The case of [entry 1100](1100-a-revival-took-a-neighbour-for-a-child.md) still passed.
