# A rollback replaced a working version with lost code

> Bug, [continuations](areas/continuations.md).

**Found** by an outside test's reading of the code.

**How it showed.** A node lost its files, and the function was deployed anew. A rollback then got 200.

**Cause.** Only the catalog was asked, which outlives lost files.

**Fix.** The image, the code and its builds are read first, from any copy. If that fails, the answer is 503 and nothing changes.

**Test.** `LostCodeTest.aRollbackToLostCodeLeavesTheWorkingVersionInPlace`.

**Cost.** A rollback reads the code once, and is refused while no holder of it answers.
