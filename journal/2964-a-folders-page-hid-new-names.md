# A folder's page hid new names

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the core.

**How it showed.** A program under a lock read a folder, another added a name, and both committed. There were two ways.

- The last subfolder grew until it filled the page. The page had the same names, and nobody asked for the next.
- The run had deleted a subfolder's only file, and so was not shown that subfolder. A rival put another file there. Even without a lock, the run could then replace that file unchecked.

**Cause.** A folder's page was compared by the names in the committed store, and not by what the program was shown: those names less its own deletes, and that there were no more.

**Fix.** A page that was the last must still be. A key that the run has deleted stands for itself in a page, and not for its folder.

**Not chosen.** Comparing all keys once the run has deleted any. A busy subfolder would then rerun a program that saw only its name.

**Tests.** `OverlayTest.aLockSeesANameBehindAFolderThatHasFilledThePage` and `aFolderThatTheRunHasEmptiedCountsAsNotShown`. **Cost.** A page has 8 more bytes for each such delete.
