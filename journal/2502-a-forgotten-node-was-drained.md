# A node that was down and forgotten counted as drained

> Bug, [replication](areas/replication.md).

**Found by** an outside test of the operator's tools. A node that was down had the last copies of some files. `drain` waited until `cluster.lost_after`, and then exited with 0. The status advised writing those objects again.

**Cause.** The command took a node that the status no longer listed for drained. Its comment said that the map forgets drained nodes, but the map forgets only lost ones, whose files nobody has confirmed.

**Fix.** Such a node is drained once the cluster is settled and has lost no file. If it has lost some, the command fails, and says to keep the node's disks. The status first advises starting former nodes.

Keeping a lost member in the map while files are missing was considered. One file that is really gone would then keep every dead node there.

**Test.** `DrainCommandTest`. It tests the rule, which did not exist before, so it was not run against the old code.

**Cost.** In a cluster with lost files, the drain of a dead node fails even if that node never had them.
