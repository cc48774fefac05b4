# Liveness does not wait for disks

> Decision, [replication](areas/replication.md).

## The problem

Three real nodes ran with a preloaded library that delays each `fsync`, `fdatasync` and `O_DSYNC` write. Two of them were given 1 s a sync. Twelve seconds later the third, which by then
led every group, was paused, and 48 clients each tried to write one key until it succeeded. 9bf91d57 left 15 keys unwritten after 60 s, and 7 when the pause came at once.

Reading found that six things waited for a disk which need not:

1. Ratis has one message at a time on its way to a follower, so no heartbeat passed an append. Five special cases stretched timers to make up for that.
2. The witnesses' lease was earned only by rounds, each of two or three syncs, and counted from before the first. It lapsed from 0.75 s a sync.
3. The thread that sent batched heartbeats and replaced slow leaders also flushed every table, at three syncs each.
4. A promise was refused after 2 s, and a witness's answer was dropped after 2 s, although both were synced.
5. An election had 1.3 s or 10 s, by three rules.
6. An election and its first entry made 14 syncs and rounds in a row.

## Each step

Each figure is one run, on four cores of a machine whose load average was between 30 and 190, so a step of under 3 s is within the noise. Each row includes those above it.

| Step | First key | Last key |
|---|---|---|
| 9bf91d57 | 28.1 s | 15 never |
| Pulses beside an append; a lease without a sync; threads for heartbeats and flushes | 28.1 s | 63.1 s |
| Promises wait for as long as their caller does. A candidate's and a leader's own round run beside the peer's | 17.2 s | 27.3 s |
| Patience follows the measured sync, and doubles | 18.0 s | 21.1 s |
| No heartbeat before a leader's first entry. A vote's second copy, and a segment's name, are synced beside other waits. Promises do not wait for the ledger. A lone command waits a quarter of a sync for company. These five were not timed apart | 13.3 s, 14.1 s | 18.4 s, 19.1 s |
| A witness's answer counts whenever it arrives | 18.4 s (beside a simulation on the same cores) | 18.8 s |
| No relay through the witness itself | 12.7 s | 14.0 s |

What is left is a timeout of 1 to 3 s, two votes, a round, the header and the entry of a new segment, a round, and then the write with its round.

## The final code

| A sync takes | First key | Last key |
|---|---|---|
| 1 s | 12.7, 12.2 and 12.2 s | 14.0, 13.2 and **18.7 s** |
| 1 s, with the pause at once | 2.8 s | 12.9 s |
| 1.5 s | 20.0 s | 26.2 s |
| 2 s | 35.6 s | 49.6 s |

The aim was 15 s with syncs of 1 s, and one run of four missed it. That run was not traced. Nor was the one of 2 s. A commit then takes 6 to 8 s and a put has 7, which would explain it.
These are plain writes on an idle cluster. An invocation needs more commits, so its limit is lower, and was not measured.

## Why each is safe

- **Pulses** move two timers. No vote, commit or read relies on a timer. They could hide a leader whose own log has hung, so they stop once that has lasted 16 s.
- **A renewal** confirms no round, and so no promise. It shows what the lease has always stood for: that a write quorum had not heard of a later copy when it began. `LeaseRenewal` has the argument.
- **A late answer** says that a witness has synced a testimony. The protocol's argument names no time.
- **A candidate asks before its own vote is witnessed,** but hands Ratis no granted reply until it is. Ratis counts the candidate's vote only together with such a reply.
- **A vote's second copy** is written before any promise of that term counts, before the next save, and when the replica closes. Witnesses may hear of a vote that has one copy. If that copy then rots before the second is written, the node retires, as it does for any damaged vote.
- **A segment's name:** Ratis 3.3.0 waits for both syncs before it moves its flush index (`SegmentedRaftLogWorker.flushIfNecessary`, read).
- **Rounds beside the ledger's write** tell the old counter, and run only while the witnesses are not being changed. Groups that have left are forgotten only after the write. Such a round counts as having begun with the write, so a stalled ledger still ends the lease.

## Wrong guesses

- I first lengthened a witness call's timeout when a renewal had shown the witness to be there. The simulator then silenced a node (`FAILING_MACHINES`, seed 518). I did not trace it. The likely cause is that a long call which
  is lost holds up its route. A second form of that passed 1,000 seeds, but had the same weakness. Now a route goes on after 2 s, as it always did, and only the answer is kept.
- Rounds took 3 s where 2 were expected. A call of over 0.8 s was also relayed, with three nodes through the witness itself, so two were always queued there and each waited for the other's sync.
- A slow follower did not replace a stalled leader, because replies to calls by address, as witnesses are called, were noted apart from those by name.

## More than one entry in flight: not built

Ratis's appender sends a follower its next message only when the last is answered, and that answer waits for the witnesses. So a second entry would wait in the log exactly as long as it now waits in the queue, and only the leader's own sync would
overlap. To gain, the follower must answer when it has synced, and report separately how far it is witnessed, and the leader must keep Ratis's match index at that. `LogAppenderDefault.handleReply` sets both indices from one number, so this takes an appender of our own.
It would cut a write that finds an entry in flight from two commits to about one and a third (estimated). Deferred commands, which must keep their order, need thought first.

## Cost, and what is left

- A node whose disk has stalled says that it is ready for 16 s, and not 4. Its leads go sooner, but only if a follower hears from it. With over 18 storage nodes an idle follower may not.
- Renewals are not relayed, so a node that reaches its witnesses only through a peer still needs rounds of under 4 s.
- With more than three nodes a slow witness is still called by two routes, which costs up to one sync.
- A slow disk that has the longest log is still elected first and then replaced. `aShardWhoseSlowDiskHasTheLongestLogServesSoonAfterItsLeaderStalls` is still expected to fail.
