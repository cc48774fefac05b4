# A deletion that a revival had lost came back

> Bug, [replication](areas/replication.md).

**Found by** an outside test of the operator's tools. A bucket was deleted while one node was down, and the cluster was revived from that node, so the bucket was back. It took 20 objects.
Then an unrelated key was made through a compute node that had kept running. That deleted the bucket again, with all 20.

**Cause.** Nothing ever settled what the catalog was after a revival. Each change first pushed to the primary whatever its node remembered with a higher revision, however much later that was.
A segment was safe only once it had been written in the new era, and only the removal of an entry or of a trigger saw to that.

| Option | Verdict |
|---|---|
| Collect every node's copy within `revive` | Compute nodes need not answer a revival, and one that has outlived a restore would undo the changes since |
| Rewrite the segments within `revive` | A `revive` that is cut short leaves a cluster that serves without it, and so does one by an earlier release |
| Have nodes drop what the primary lacks | A mirror that was down can still bring it back |
| **Whoever first reads a revived primary writes all its segments again, and nobody takes its word before** | Chosen: `CatalogRecovery` |

The decision uses the primary and the mirrors, and no node's memory. The push from memory and the two special cases are deleted.

**The same mistake elsewhere.** A mirror in a revived shard counted towards a read quorum, though it may have lost changes that it had confirmed. While the primary was silent, eight of them could bring back a revoked key.
Such a mirror now counts only once it has been brought up to the primary. The holders of the map do that as soon as they hear of a revival, and so does every change.

**Left.** The decision waits 2 s for mirrors, and then goes by any eight. A change that only the silent ones have is then lost, for all nodes alike. To insist on all 24 would stop every key and call while one shard has no copy.

**Tests.** `CatalogRecoveryTest`.

**Cost.** One commit at the primary after each revival, or one for each 512 KiB of a large catalog. `mended_after_revival` is new in `CatalogInstall` and `CatalogState`. Old commands lack it, and keep their effect.
