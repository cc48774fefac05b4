# After a touch in parts, rclone's delete got 400

**Found by** an outside test of the clients, with `--s3-copy-cutoff 6M`.

**Cause.** Only a whole copy onto itself knew that a new time from rclone is no move. A copy in parts always marked its version.

**Fix.** Both ask `SelfMoveGuard` the same question, with the metadata that they bring.

**Test.** `SelfMoveTest.soItMayAfterACopyInParts`. **Cost.** None.
