# The guard against moves onto themselves stopped ordinary deletes

> Bug, [clients](areas/clients.md).

**Found by** an outside test of [2610](2610-a-rule-for-moves-onto-themselves.md). After `s3cmd modify -r`, `s3cmd del -r` exited with 0 and deleted nothing. After a file's time had changed, `rclone sync` could not delete it for two minutes.

**Cause.** Both send just what a move sends. s3cmd also prints no error that a batch gives for a key.

**Fix.** A batch of which every key is refused fails as a whole. Beyond that, only the sender tells these from moves, so there are two exceptions: s3cmd's batches, with which it never ends a move, and rclone's copies that change a stored time,
which its moves keep. The earlier list named the tools that are stopped, so a gap in it lost data. A gap in this one costs a wait.

Letting a listing release the mark was suggested. A recursive move lists its next page between copies and deletes.

**Tests.** Three of `SelfMoveTest`, which fail without the fix.

**Cost.** A mover that sends no user agent and deletes in batches is not stopped. rclone still waits if it touches an object that had no time, and then deletes it.
