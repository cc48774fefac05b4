# A file that only a lost node had was given up for good

> Bug, [store](areas/store.md).

**Found** by reading. The search for a file that no voter has skips the nodes that are declared lost.

**Cause.** That is right, since they may never answer. But the verdict outlived its premise. When such a node came back with the only copy, nobody looked again until a read or a scrub missed the file.

**Fix.** A replica remembers whom it had asked. Once the map has a member that is not among them, it walks its files again.

**Test.** `LastFilesTest.aFileThatWasGivenUpIsSoughtAgainWhenALostNodeReturns`. **Cost.** While a shard has lost files, each node that joins sets off one such walk.
