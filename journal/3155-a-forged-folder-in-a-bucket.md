# A forged continuation had a folder in a bucket

> Bug, [continuations](areas/continuations.md).

**Found by** a run of CI: `DecoderFuzzTest`, with seed 9131860708113629295.

**Cause.** Only the scratch folder has inodes for folders. A forgery with a right checksum marked a stored file as one. It was restored, and the next `open` of that key threw from a host call.

**Fix.** Restoring refuses such an inode.

**Test.** `DecoderFuzzTest.aFolderOutsideTheScratchFolderIsRejected`, which fails without the fix.
