# Splits, changes of role and drains ask first

> Decision, [replication](areas/replication.md).

| Problem | Now | Not chosen |
|---|---|---|
| A split [could take the last room](1037-a-split-doubled-the-room-of-its-table.md) | Its leader asks whether each replica on the voters' disks could grow by half of this table, as it does for a key's share. Shards double together, so asking for one table's room would let twelve count on the same bytes | |
| A change of role [could leave too few storage nodes](1033-settled-while-a-compute-node-held-replicas.md) | The map refuses it by the rule of a drain. The node goes on storing, logs why, has its address updated all the same, and asks again with each new map. A V37 entry applies as it did | Stopping the node would take away the very replica that is needed |
| A drain that waited did not say why, and could not be ended | `DrainObstacles` names the nodes that are silent, short of room or stalled. `drain --cancel` clears the mark | |

The first two had tests that were expected to fail. The node's side of a refused change of role has no test.

## Not reached: one deadline for a request

- **Listings of uploads and the look-up of a key** ([entry 1362](1362-a-completion-drew-a-deadline-for-each-step.md)). `Api.deadline()` has about 35 callers. Give `Request` one deadline that stands still while its client is waited for, and pass that down.
  `ObjectStore.listAll` takes a duration for each page, which the sweep of uploads needs and a request must not use. A listing of uploads asks one shard after another whether each has ended, so it must then return a short page when its time is nearly over, and not fail.
- **Uploads on a thin link** ([entry 1047](1047-uploads-starve-on-a-thin-link.md)). Ten parts at 30 Mbit/s move at under 200 KiB a second each, and `ProgressDeadline` gives time back only above 512 KiB a second. Let only bytes that a *quorum* has taken earn time, at a least rate of
  about 64 KiB a second. A shard without a majority then earns none, and the three classes of size can go. The campaign's checker has today's allowance, so somebody else must check its change. Dropping only the rule about steps of a second would make the expected failure pass, and mend nothing.
