# A fork of many tasks with a large heap timed out

> Bug, [continuations](areas/continuations.md).

**Found by** an outside test of overload, and left open by [entry 2473](2473-one-large-call-times-out.md).

**Cause.** Each task was restored from the encoded parent, which means a checksum and a copy of the whole heap, in time that no limit counts.

**Fix.** Once a call has under 11 s left, one more copy takes the place of the encoded form, and moves its pages into a file in memory. Later tasks map that file, and copy a page only when they write it (`ForkedHeap`).
Their sandboxes are destroyed and not reused, so no later run can see those pages.

A task may write every page, so that needs room for two heaps. A heap of over a third of the node's budget is therefore still copied from the disk for each task. If even the quickest of eight copies shows that the rest
cannot be made in time, the call fails at once as `memory_limit`, and is told how much memory would do.

| Not built | Why |
|---|---|
| Map the spilled file, which needs no second heap | A stalled disk would then stop a guest's thread where nothing can interrupt it, and a bad sector would kill the node |
| Share the parent's own pages | A parent may be spilled, and nobody would pay for the file |

**A wrong guess.** At first tasks shared once 256 MiB had been copied. An outside test then got `cpu_limit` for 128 tasks that wrote scattered words of 32 MiB, which had been charged 0.1 s: a fault is the function's CPU time, and a copy is not.

At first those 11 s counted from the start of each fork. A review saw that, and three forks of 256 tasks with 150 MiB then timed out on a real node. `ForkedHeapTest` now covers the switch.

**Tests.** `SharedPagesTest`, and `LargeCallTest.aForkWithNeitherRoomToShareItsHeapNorTimeToCopyItIsToldSo`, which was expected to fail.

**Still open.** A heap of over a third of the budget can get `memory_limit`, though it is within a function's limits. No further fix was tried, and `ForkTaskRouterTest.aHeapThatFitsOnceIsNotCopiedForEachTask` is expected to fail.

**Cost.** Each task that shares gets a new sandbox, and no huge pages.
