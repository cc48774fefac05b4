# A missing folder was in no record

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of [2201](2201-listings-hid-lost-updates.md) and [2208](2208-a-lock-did-not-guard-listings.md).

**How it showed.** `opendir` said that a folder was missing. A client put its first file, and the program replaced that, even under a lock.

**Cause.** I had left out the listings that only ask whether a folder has anything, since they show no name and SQLite makes several. But an empty answer tells of every key under the prefix.

**Fix.** They are pages of the `ReadSet` too. One that reached the end covers all keys at any depth. Of one that found something, a lock checks only that there still is something. `readdir` likewise covers the keys of each folder that it did not show.

**Tests.** `OverlayTest.aFolderThatWasFoundEmptyCoversEveryKeyInIt` and `aLockGuardsWhetherAFolderExistsAndNoMore`.

**Cost.** A program that makes a folder, as SQLite does for its lock, repeats these listings at its commit, and once more when it replaces another function's output.
