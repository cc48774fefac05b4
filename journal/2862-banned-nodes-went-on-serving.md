# Two banned nodes went on serving beside the revived one

> Bug, [replication](areas/replication.md).

**Found** while reproducing what the manual admitted: two banned disks that return together serve old data. It was worse than that. Two of three nodes were paused, given up, and resumed while the survivor was running and reachable.
They never retired. In 25 s they gave 4,854 old values, and confirmed writes that the survivor never had.

**Causes.**

1. A node that refuses a banned caller calls back to tell it. It found the address by the caller's id, and the map had dropped that. Only a new connection made it known again, and a paused node keeps its old ones.
2. Even when that works, it races the two, which are each other's quorum of witnesses.

**Fix.** The transport remembers the address of a caller that it refuses. And a node that has started, or has been paused for 4 s, first asks all of its neighbours whether it is banned.
Until each has answered or failed, or 2 s have passed, it is not vouched for, confirms no read, and acknowledges nothing. A revival now waits 4 s for a silent node, so a shorter pause cannot hide one.

| Other option | Why not |
|---|---|
| Have a lapsed lease wait for every witness | Reads among three nodes need no lease, and a slow disk lapses it too |
| Wait for the neighbours without a limit | Two of three nodes could then never restart while the third is down |

**Left.** If the two reach no node that knows of the ban, their disks and all that they hear are just as if the survivor had died. A majority has to serve then, so no fix exists.
If their machines have rebooted, they wait for their witnesses anyway. `RevivalTest.bannedDisksThatReachOnlyEachOtherServeNothingOld` is expected to fail.

**Tests.** `LastCopyTest.nodesThatWereGivenUpWhilePausedJoinAsNewMembers`, `RevivalTest.bannedDisksThatReturnTogetherAskForThemselves` and `BanCheckTest`.

**Cost.** After a start or a long pause, a node serves up to 2 s later if a neighbour is silent, and 0.1 s later if one is dead. There is one more wake-up a second, and a new call, `revival.is-banned`.
