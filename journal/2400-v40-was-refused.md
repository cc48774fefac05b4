# Folders of format V40 were refused, and its log entries had other effects

> Bug, [replication](areas/replication.md).

**Found** by reading, once 38cb58ed counted as a release.

**How it showed.** `FormatVersion` listed only V37 as released, so a node did not start on a folder of V40. Listing V40 would have been worse than that.
A log entry said only whether it was newer than V37, and two commands had changed since V40. A failed invocation now keeps its arguments and gets a row in the
failures' index, and a write over a lost bucket's object now keeps that object. A replica that replayed such an entry would have differed from one that had applied it before the upgrade.

**Fix.** V40 is released. A command carries the number of its leader's format in the field that had the flag. V37 wrote 0 there and V40 wrote 1, so old logs need no migration.
A second flag would have worked too, and would have needed a third at the next release.

**Tests.** `KilledV40ClusterUpgradeTest` kills the real nodes of 38cb58ed under load, and reads back objects, an open upload, functions, keys, triggers with a backlog, records, tags, checksums and rules.
`FailureIndexTest` and `ReplicaDatabaseTest` cover the old effects. No test stops V40 in the middle of a split or a move, as one does for V37.

**Cost.** The suite builds a second old release, which takes about five minutes of CPU.
