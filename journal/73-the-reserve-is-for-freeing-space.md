# The disk reserve is for the work that frees space

> Decision, [store](areas/store.md). What still works on a full disk? Deleting, expiring, revoking and settling. New work is refused first.

## The problem

Only object files respected `store.disk_reserve`. A key that could write nothing called a function that printed 256 KiB, and the
records filled every disk to its last 16 MiB. At that point a group took no command of any kind, so the owner could neither delete
nor revoke, and the command that expires records was refused too. Nothing but an operator's `rm` could end it.

## Which commands go on

Consensus does not know what a command means, so the leader asks the command's machine (`Machine.mayUseDiskReserve`). Accepting an
invocation and a client's put are refused. Everything else goes on. A flag on each proposal would have done the same, but every caller
would have had to get it right, and a machine has the answer in one place. The leader refuses before it proposes, so a refusal
costs no disk, and the client may rely on it.

## Whose disk decides

These were settled by argument, and only the last was built.

| Option | Why not |
|---|---|
| Any one holder below the reserve, as etcd and Elasticsearch have it | One disk that something else has nearly filled would stop the invocations of all its shards |
| A majority below the reserve | The log reaches every holder. The fullest disk goes on to its last byte, then takes no entries, and so never hears of the deletes that would free it |
| A majority, and send a low follower no entries | It soon needs a snapshot, which needs room for a second copy of the state |
| **A majority below the reserve, or any one in its last 192 MiB** | Chosen |

The cost is one oddity. A disk that something else fills to between 16 and 192 MiB stops its shards' new work,
while one that is filled completely is left out like a dead node, and stops nothing.

That line was first drawn at an eighth of the reserve, and at least 48 MiB. One run of the test then filled a disk 0.3 s *after* the
refusals had begun. Tables go on growing by what they have yet to flush and compact, and our own reclaiming flushed every replica at that
very moment. Now the line leaves room for one compaction, and reclaiming flushes only when that lets a part of the log go.

## Expiring a record does not free its space

RocksDB frees a deleted row when a compaction brings the deletion to it, and compactions are driven by new writes, which have just
been stopped. Each log also keeps a tail of up to 16 MiB, and a dozen of those are a fifth of the default reserve. So a node
with less than twice its reserve free trims its logs to a few seconds, and asks for compactions at a pace that falls with the size of the state.
Stopping at the reserve itself left the disk at the edge of refusing, and the test then took 215 to 278 s.
RocksDB's own trigger on deletions was not used: every invocation deletes its unfinished rows, so it would fire after every flush on a
healthy node too.

The first version called `suggestCompactRange`, which does not block, and `RecordsFillDisksTest` passed. It also passed, more slowly, with all
of this taken out, because short periods keep a trickle of writes going. A test of the state alone then showed that the Java binding's
`suggestCompactRange` compacts nothing. Now one thread calls `compactRange`, for one state at a time.

`invocation.keep_records` exists so that this can be tested, and so that an operator need not wait a day.

## Copies that were set aside

`damaged/` and `retired/` were never collected. Reading that code showed something worse: a second retirement deleted the first
one's folder, which may have been the last copy of a shard. Each now gets a name of its own. It is deleted after a day, once the voters of
its groups, and of the shards split off them, say that they hold everything. A revived group may lack writes that the copy has, and
another cluster reuses the groups' numbers, so those copies stay.

## What is left

A disk that something else fills completely still needs that something removed. Keys have no quotas.
