# Replicas leave a disk that stays slow

> Decision, [replication](areas/replication.md).

## The problem

Two slow disks and a crash left [69% of calls on time](4023-where-scale-stands.md), and [sparing the disks gained nothing](4021-sparing-a-slow-disk-gained-nothing.md). An outside check that slows one holder's disk, and stalls a second one's 22 s later, waited up to 46 s for outcomes.

Laid out by shard, the late calls were all those of the shards that had no quick majority, and hardly any others. With the customer's churn, one of a slow disk's 24 partners is down for a fifth of the time. So the shards have to leave.

## The rule

A disk that has said for 6 s in all that it is slow loses its replicas, by ordinary moves. None goes to a worse rack, to another slow disk, or ahead of a repair. The moves are called off once the disk has been well for 10 s, so a wrong guess copies data only for about as long as the trouble lasted.
For `cluster.lost_after` it gets only what no other node could take without costing a rack. Nothing begins while more than two disks, or a tenth of them, are slow, or for a disk that turned slow while it was being filled.

## The options

Ten nodes shared five cores, at 45 routed calls of `sample` a second. A preloaded library gave two disks one sync at a time, of 170 ms. After 30 s a third node was killed. Each row is one run, and every reply was checked.
The layout is random, so the two disks share up to six shards of 40, and **only the crash's columns compare.**

| % on time in each 10 s | Shards on both | Two slow disks | And the crash |
|---|---|---|---|
| Before | 1 | 92, 99, 99 | 78, 82, 86 |
| Before, beside a full test run | Not counted | 85, 88, 92 | 71, 77, 79 |
| Only a shard that has no quick majority moves | 1 | 93, 99, 100 | 84, 86, 97 |
| **All replicas move** | 3 | 86, 92, 95 | **99.5, 100, 100** |
| The same | 3 | 85, 90, 89 | 91, 99, 100 |
| The same, and the rule for readers below | 3 | 82, 90, 91 | **100, 100, 100** |
| The same, beside a full test run | Not counted | 92, 93, 96 | 98, 100, 100 |
| All move, and a slow leader stays while its election would need a slow vote | 6 | 85, 80, 76 | 79, 87, 89 |

- **A shard that needs the disk moves at its pace.** An election and three changes of members are about a dozen syncs in a row, behind a queue of 2 s. Any other shard moved in 4 s. So waiting for the need is too late. That form was not kept in a commit.
- **Leaving the slow leader in place** kept reads going, as hoped. But it must flush and checkpoint on its own disk to send its state, and no such move ended in 45 s. In that run the second slow disk was also given a replica, and then excused as being filled, which is mended.
- **Readers.** Half of that run's refusals were for a call's *source,* whose shard committed slowly but could be read. Such a shard now refuses only writers. Its gain was not measured by itself.
- **Probing a shard before a call is bound to it** was written for the outside check, and is not needed for it: the shard leaves the first disk before the second stalls. The longest wait was 2.6 s. It was 3.3 s in a second run, on full cores.

## Two faults of the first form

- The first of those runs never became `settled`, since the status planned without knowing of slow disks.
- **A slow disk counted for more than a rack.** A second reader drained the only rack mate of a disk that had been slow, and 22 of 24 shards ended with two replicas in one rack. It had shared a flag with receivers that stall. It now ranks below racks, and no move that repairs a group or gains a rack is called off for it.

## On 24 machines

One run of the mix of phones had two disks at 20 MiB/s and 50 operations a second for 55 s. **96% to 98.7% were on time, and 96% with a crash,** where other machines had given 69% to 88%. The run had the day's other changes too, those to admission among them.
And **the moves cannot have been the cause:** all 23 began within about 10 s, but the first ended some 30 s later, and half of them after the fault. Why they took so long was not traced. A guess is that files are fetched in the background, and the cores were busy.
Meanwhile 279 accepted calls timed out, as shards with both disks could not store their outputs' files.

## What stands in the way

- **99% is missed for the first 25 s.** Leads take 3 to 4 s to leave, and a shard that has both disks is late until its first move has ended. Only about a fifth of those disks' syncs were for such shards' logs. Witnesses' records were two fifths, and the ledger with its outside counter a fifth.
- **These shards were a few MB.** One of 100 GB takes an hour or so, and until then a crash or a second slow disk does what it did. So the known issue of two slow disks stays.
- A new leader of the map forgets which disks were slow. It may fill an emptied one again, and empties it afterwards. One that stays slow is also tried again after each `cluster.lost_after`.
- A cut rack was not reproduced: among twelve nodes, 97% were on time in its first 3 s, and all after that. On 24 machines its misses were one gateway's refusals.

`SlowHoldersTest` holds the rules, and `ShardCircuitBreakerTest` the one for readers.
