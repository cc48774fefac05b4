# `run` changed a file's owner and broke its hard links

> Bug, [continuations](areas/continuations.md).

**Found** by an outside test of the clients.

**Cause.** To be able to undo a write (journal 2331), it renamed the old file and made a new one.

**Fix.** It keeps a copy, and writes in place. Two changed keys that are hard links of one file are refused, as for symbolic links.

**Test.** `ObjectFolderTest.aFileThatIsWrittenStaysTheSameFile`. **Cost.** One copy of each file that is replaced.
