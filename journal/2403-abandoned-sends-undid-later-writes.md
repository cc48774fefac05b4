# Sends that `undelete` and `restore` had given up on undid later writes

> Bug, [store](areas/store.md).

**Found** by an outside test of the operator's tools.

**How it showed.** With one of three nodes paused, `undelete` succeeded through the others. Twelve puts were confirmed, the node resumed, and four of them were undone.
After a restore, ten objects that had been deleted came back in the same way.

**Cause.** Both commands send again elsewhere when a node is silent, and the first send can still apply. That of `undelete` had no condition. That of `restore` required the key to be absent, which it is again after a delete.

**Fix.** Each such write names the version or delete marker that it follows, and the shard checks the key's stamp, as it does for a function's commit. A restored write also looks for the restore's end, after it has taken the stamp.
`If-Match` would not do: the same bytes, or the same absence, can return.
A test of the fix found that restores then hung: the shard took a restored marker on an absent key, which now had a stamp, for a lock that came and went. It no longer does.

**Test.** `BackupTest.whatUndeleteGaveUpOnUndoesNoLaterWrite`, and a late send after its restore.

**Cost.** One more look-up for each write, and a read of the catalog for each restored version. Copies and deletes take the header `X-Driftwood-If-Version`.
