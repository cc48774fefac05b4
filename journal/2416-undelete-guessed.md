# `undelete` guessed when the version of that time was gone

> Bug, [store](areas/store.md).

**Found** by an outside test of the clients. It put back an older version, or hid an object that had existed, and reported success.

**Cause.** It took the newest version from before that time, and never asked whether that was still current then.

**Fix.** Listings for backups say when a version was replaced. If that was before the time, or if the key's oldest version is a later one without an id, the object is named and left alone, and the command exits with 1.
If every version up to that time has been removed, nothing shows that there was one, and the object is still hidden as one that was made later.
A test of the fix found that a restore closed such gaps, so a restored write now says when its predecessor was replaced.

**Test.** `BackupTest`. **Cost.** None.
