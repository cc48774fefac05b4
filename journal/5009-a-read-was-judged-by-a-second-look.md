# A failed read was judged by a second look

> Bug, [replication](areas/replication.md).

**Found by** a run of CI, in which `LastCopiesTest` stopped its JVM. It puts a folder in a log's place, and then brings the log back.

**Cause.** After a read had failed, a node looked whether the file was a folder. If the log had returned between the two, the failure passed for one that no other copy mends, which stops the node.

**Fix.** A read is judged by its own failure alone.

**Test.** `FailedReadsTest` brings the file back between the two.
