# One call within the limits times out on an idle cluster

> Bug, [invocations](areas/invocations.md).

**Found** by an outside test of overload, on nodes of 2 GiB. Writing a file of 58 MiB with `fwrite` failed as `timed_out`, and 54 passed. A fork with a heap of 170 MiB failed likewise, and 150 passed.

**Causes,** by reading. `OutputBuffer` grows by half, even past the limit, and pays four times its capacity. A fork has its parent, the encoded copy and a task in memory at once. Either way the budget refuses, and the call is tried again until its time is up.

**Fixes.**

- A draft is kept in pieces of 64 KiB, which its write and its capture share until one changes. A file costs four times its size, and cost up to ten.
- A parent that holds over a quarter of the budget is spilled at its fork. From a third on, its tasks are restored from that file. Releasing only the parent's pages would have left two heaps, and so a limit of 250 MiB. Without room on the disk, the fork stays in memory.
- The pool notes when a run asks for more than a call could have on an idle node, counting what its parent cannot spill. A later attempt then fails as `memory_limit`, with both sizes.
  The first only stops, since its node may be smaller than its home's, where such a call succeeded before.

On nodes of 2 GiB, a file of 64 MiB beside a heap of 200 MiB took 1.0 s, and forks with 200 and 500 MiB took 1.1 and 4.9 s. That file beside 450 MiB got `memory_limit` after 2.9 s.

**A wrong guess.** At first tasks were restored from the file from an eighth of the budget on. That takes 1.6 ms for each MiB against 0.4, so 256 tasks of 100 MiB timed out.

**Still open.** Each task gets a whole copy of the heap, in time that no limit counts. So hundreds of tasks of a heap near the limit time out. They would have to share its pages until they write.
Counting the copying as CPU time was rejected, since it includes waits for memory and for the disk.

**Tests.** `LargeCallTest`, `OutputBufferTest` and `ForkTaskRouterTest.aLargeParentLeavesAllTheMemoryToItsTasks`.

**Cost.** A large fork writes its heap to a file, and a very large one reads it for each task. A call that can never fit runs twice.
