# Uploads wait on disk, and the log retires them by its own clock

> Decision, [store](areas/store.md). How does an upload survive slow holders and a paused client? It waits on disk, and expires by the shard's own clock.

## The problem

A file is synced on a majority before the version that names it commits. Three things can go wrong in between. One holder
is slow, and must cost neither time nor memory. The holders change while the client is paused. And the collector, which
must delete abandoned uploads, cannot tell one from a writer that is merely slow.

## Options

Only the chosen ones were built. The others fell to an argument, not to a measurement.

**Where bytes wait for a slow holder.** In memory, the slow holder must be dropped after a few MiB, and if a second one
then stumbles, the upload is lost, because the body cannot be read again. The same goes for an upload whose holders are
replaced. Passing the bytes along a chain of holders saves the first node's link, but any slow link stalls all. So the
node that takes an upload writes it to its own disk, and one thread for each holder follows that file at its own pace.

**How the log retires an upload.** An entry at the start of each upload would double the commits. A time from the
writer's clock needs no entry, but a clock that jumps forward would retire every upload, and collect replaced versions
under their readers. So each shard has a clock of its own, which its leader moves one period through the log after
watching a period pass on its monotonic clock. A *ticket* is a reading of that clock and a random number. A file is
garbage once one state of the shard has both retired its ticket and no version that names it.

**How a client's write is retried.** Functions number their writes, and a shard keeps a mark for each writer. The same
for clients would need a writer's id for each run of each node, and so a row in every shard for every restart, for ever.
A ticket does that job too: its result is remembered until it is retired, and it is refused from then on.

**Who must sync while a newcomer waits.** The log names the listener, but not whom it will replace. Demanding the listener
lets one slow newcomer stall all uploads. The rule is a majority of the voters and one copy to spare, which covers every
possible replacement (`QuorumTest` tries them all) and lets any one node be silent.

## Measured

Three storage nodes and a compute node on loopback, on a machine with a load average near 17.

| | |
|---|---|
| Median put of 20 KiB (in the log), 200 KiB, 6 MiB, 60 MiB, through a holder | 17, 31, 85, 536 ms |
| The same through the compute node | 17, 33, 94, 575 ms |
| `bench store --only uploads`: 64 at once of 60 MiB, nodes capped at 1 GiB | all saved in 42 s, 442 MiB resident at most |

## A wrong guess

A reserve of disk space for the logs seemed enough for a full disk. The first test with another program filling the disk
killed a node. Consensus had freed its ballast file when 16 MiB were left, the other program took that too, and the node
could not save its vote. The ballast is now given up in slices.

A review found another. Only bytes sent for the first time counted as progress, but a holder drops the chunks of an upload
that pauses for a few minutes. A file that took over 8 s to send again would then have failed at its very end. The first
time round again now counts.

## The cost

A node that holds no replica writes each upload to its disk once, unsynced. At first it refused uploads when that disk
was full, and the fault campaigns showed accepted invocations failing there although two holders had room. Now the
spool carries on in memory, within its budget. A replaced file stays until its ticket is retired, up to an hour after its upload began. With a dead voter *and* a
dead newcomer, a shard takes no files until the map picks another newcomer.
