# Deleted keys came back when a removed origin was followed again

> Bug, [store](areas/store.md).

It was a known issue. A key was deleted, the origin was removed and followed again, and the key was back.

**Cause.** A removal ended the rows that remember deletes, and a delete after it left none.

**Fix.** A removal leaves the bucket as a restore does: it does not follow, and remembers deletes. They count for a later origin whose bucket has the same name. They do not for another, since they would hide objects that a `done` copy then lacks. A bucket whose copy is done has forgotten its deletes, so it refuses to follow that origin again. `origin remove --forget-deletes` ends both states, and is the only way to bring a deleted key back.

Remembering for ever after `done` was rejected: every bucket that had moved in would keep a row for each key that it ever deletes. So was showing only the origin's objects that are dated after the last pass, since a multipart upload has the date of its start.

**Shown by** `OriginTest.aDeleteOutlastsTheRemovalOfItsOrigin` and `CopyingTheRestTest.aCopyThatIsDoneBeginsAgainOnlyOnceItsDeletesHaveBeenForgotten`.

**Cost.** A row for each deleted key in a bucket whose move was given up, until the option is used. Versions that writes replaced at the origin during the pause are not copied, so `undelete` exits with 1 for such a time.
