# A disk that saved nothing kept its replicas

> Bug, [replication](areas/replication.md).

**Found** by an outside test of the disks. A node whose disk stayed read-only or stalled was not replaced after six times `cluster.lost_after`, though there was a spare node. Its shards had two working copies for as long as nobody drained it.

**Cause.** Only silence and a lack of CPU made a member unfit, and this one answered.

**Fix.** A member says so when its disk refuses writes though it has room, or when a sync has taken 30 s. It then counts as a starved one does: it is given nothing, and after `cluster.lost_after` its replicas move away until it is well.
A full disk is left out, since moving its data could fill the others.

The first form went by replicas that waited for room. On real nodes nothing moved, probably because a node that no witness vouches for stops trying to open them. It now goes by the ledger's sync, which is tried every second.

**Test.** `FailureDetectorTest.aMemberWhoseDiskTakesNoWritesIsUnfitThoughItAnswers`. **Cost.** `SyncReply` has a new field.
