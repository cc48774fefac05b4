# Sparing a slow disk its reads and files gained nothing

> Decision, [store](areas/store.md).

## The problem

On [24 machines](4020-twenty-four-machines-beside-the-last-release.md#a-bad-day-at-80-of-goodput), two disks at 50 operations a second made 2% of calls late, and 10% while another node was down. A small sync took them 2 s. Each still read about 9 MB/s of objects, because a disk's slowness is forgotten within seconds, and was
still sent 27 files a second, of which it refused a thousand.

The borrowed machines cap a disk's operations, the kernel's write-back included, and the kernel here cannot. So the question of whether those reads and files are the cause took 12 machines of 4 cores.

## What was tried

50f6df2c has both rules, and the commit after it takes them out again.

- While a disk's syncs are slow, it goes on reporting slow reads, so that other holders take them.
- An upload does not begin at a slow holder while the quick ones make a quorum, unless it has stood still for a second.

Each version ran once, on the same machines, at 5.5 calls a core in the mix of phones. Each founded its own cluster, so the two disks need not have shared as many shards.

| | Before | With both rules |
|---|---|---|
| On time in 35 s with two slow disks | 92.9% | 90.5% |
| In the next 40 s, while a third node is down | 74.2% | 75.1% |
| Read from the two disks in 65 s of that, MB | 265 | 105 |
| Uploads that the two refused | 1,902 | 1,563 |
| Writes that one of them did in a second | 40 to 48 | Mostly 43 to 50 |

## Wrong guesses

- **That reads kept the syncs waiting.** The cap counts reads and writes apart. One disk did up to 34 reads a second beside its full count of writes.
- **That most files were for shards that did not need the disk.** The seals fell by a third at first, and were back within 15 s. Those that a quorum needs are sent again and again, and they alone fill the disk.

## What stands in the way

A well disk here did about 640 writes a second, for 10 files and 40 messages of its logs. A slow one has 50, which is 8% of that, and a shard that needs it has 8% of its work: it is one of twelve. So a disk that a single shard needs is full even if it does nothing else, and a crash gives it more such shards.
Sparing it cannot be enough. Such a shard would need a third quick holder for as long as the trouble lasts, or a file would have to cost fewer writes. Neither was built.
