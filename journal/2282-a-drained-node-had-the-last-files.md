# A node that was "drained" had the last copy of files

> Bug, [store](areas/store.md).

**Found by** an outside test of the operator's tools. Two disks were lost while a node was being drained. Its successor had a slightly longer log and few of the files, and `revive` picked it.
`drain` then said that the node could be stopped, and `status` that all shards were whole. With the node wiped, 23 of 60 objects were gone.

**Causes.** A repair asked only the shard's voters for a file, and then forgot it, so nobody was behind. And "drained" meant only that the map named the node in no group.
The node would have offered its files, but only after `store.keep_replaced`.

**Fix.**

- A file that no voter has is sought on every other member. It is lost only when every storage node has answered. Until then its holder is behind, though it may be promoted.
- A drain ends with `DrainCheck`: the node offers each of its files to the voters, until they have read every block that it has. The status asks the node itself. A later revival starts the check again.
- A draining node that does not answer counts as drained only while no node lacks a file. So draining a dead node still ends.
- Lost files are counted in the status, which no longer calls such a cluster whole. It is still `settled`, since no wait would help.
- `drain` took a node that the status did not list for drained, and a node that has not joined lists none. That is now an error.

| Other option | Why not |
|---|---|
| Have `revive` prefer the copy with more files | It would give up saved writes, when the files can be fetched |
| Call a node drained once no node lacks files | Any other repair would hold up every drain, and under load the answer would come and go |

The plan of `revive` still does not count missing files. It knows only logs, and the count is known only when every node has been asked.

**Tests.** `LastFilesTest`, `FileCensusTest` and `StatusSummaryTest`.

**Cost.** A drain takes longer, by one query for each file and one reading of it on some voter. `SyncReply` and `Absentees` have new fields, and `GET /v1/cluster` has `lost_files`.
