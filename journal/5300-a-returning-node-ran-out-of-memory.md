# A returning node ran out of memory while it caught up

> Bug, [replication](areas/replication.md).

**Found by** an outside test of limits. A node missed 800 MiB of objects of 120 KB, and ended with `OutOfMemoryError` seconds after its start, in 5 of 5 runs and again when it was restarted.

**Cause.** Ratis makes a context for each entry that a follower appends, and keeps it, with the entry, until that is applied. Replicas append at full speed and apply one at a time.

**Fix.** An entry that is on the disk need not be on the heap. `LogCachePatch` drops the contexts, which Ratis makes again, and an entry that has left the cache is read from its file when it is wanted.
A follower refuses entries only once the index of its backlog fills its share, and still hears its leader then. A replica with a backlog neither stands nor takes the lead, since it could not serve until it had applied that.

| Option | Why not |
|---|---|
| Charge unapplied entries to one budget, and take only heartbeats when it is full | A follower that a group needs could then acknowledge only as fast as it applies, and one group's backlog would stop the others |
| Let all replicas apply at once | It passed once, but bounds nothing on a slow disk |
| Empty each context | The supplier that made it still holds the entry |

**The same mistake** was in three more places, which [entry 5301](5301-replicas-filled-the-heap.md) describes.

**Tests.** `LogMemoryTest`.

**Cost.** A follower that is behind reads each entry back, usually from the page cache.
