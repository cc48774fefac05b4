# A rename or an edit dropped an object's metadata

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of commits.

**How it showed.** After `rename`, or a write into an existing file, `Content-Type`, `Content-Encoding` and `x-amz-meta-*` were gone.

**Cause.** Both were saved as plain puts.

**Fix.** Such a put names the object that it continues, through any chain of renames and edits. The commit fetches that object's metadata (`KeptMetadata`), and leaves out the digests if the bytes differ.
Tags change without a new version, so the commit also expects the metadata that it copied. The shard cannot simply keep them, since a rename's source may be in another one.
A file that is opened with `O_TRUNC` is still a put, and starts anew.

**Tests.** `OvertakenCallsTest.anObjectThatIsRenamedOrEditedKeepsItsMetadata` and `LateChangesTest.aRenameUndoesNoTagThatWasSetMeanwhile`.

**Cost.** One look-up at the commit for each such object, and a new field in `KeyStamp`.
