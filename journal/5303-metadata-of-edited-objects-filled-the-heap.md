# One call killed a node with the metadata of the objects that it edited

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the runtime. A call truncated 4,500 objects with ten long tags each, and its node of 512 MiB ended with `OutOfMemoryError`.

**Cause.** A commit loaded the version of every edited or renamed object at once, and no budget paid for that. A function's own tags were paid for before they were encoded, which triples them.

**Fix.** A commit draws on its call's memory (`CommitMemory`). It pays for the largest possible metadata of 32 objects, loads them, keeps only their metadata, and gives the difference back.
A call that can never fit fails as `memory_limit`, and has written nothing.

Counting metadata towards `write_limit` was not built. It would fail calls that work on large nodes, and would not bound several calls together.

**Test.** `LargeCallTest.theMetadataOfTheObjectsThatACallEditsCountsAsItsMemory`.

**Cost.** Kept metadata counts 16 times, so a node of 1 GiB edits about 400 objects with the longest tags in one call. Look-ups go 32 at a time, and went 64.
