# One table of peers

> Decision, [load](areas/load.md).

## The problem

Overload was taken for an outage. On four nodes that shared three cores, at ten times their capacity, a37c69a0's probes of healthy shards failed, its breakers opened, leads went round, and 1,252 accepted calls timed out.
The log showed three causes.

- A breaker opened when a call had failed or most holders were swamped, and its probe was a read that queued behind the flood.
- Every lead that moved was handed over by a swamped node. None was lost in an election.
- A renewal of the catalog's lease was dropped after 250 ms, and replaced by queries of 24 mirrors.

## The choice

`PeerTable` has a row for each peer that is in use: its silence, and its last report. It replaces each connection's suspicion, the timers in `Peer`, `LinkFlapDetector`, and the breaker's circuits and probes.
Swamped, flapping and starved are one field, `Condition`. One measure of silence has two thresholds, since being wrong costs little at the first: 0.5 s to be avoided, and 1.5 s to count as gone.

The options were settled by argument, and only the last was built.

| Option | Why not, or why |
|---|---|
| Heartbeats by UDP, or on a connection and thread of their own | A port to open, or one more socket for each peer. A collection stops such a thread too |
| Heartbeats to every peer | They grow with the cluster |
| A shard is down when most holders are silent | Wrong both ways. A gateway may reach only the leader of a shard that works. And holders that answer may be damaged, be cut off from each other, or wait for witnesses |
| **A shard is down when each holder is silent or says that it has no leader** | The list of leaderless groups rides on every reply, and is nearly always empty |

## The figures

Small calls at 900 a second for 20 s, 4,500 for 20 s and 200 for 20 s, where a closed loop got 470 to 530. **One run each, on a busy machine,** with the old admission in all. Every reply was checked, and none was wrong.

| | a37c69a0 | The table | And no hand-over for load, and a patient renewal |
|---|---|---|---|
| Probes that failed, or breakers that opened | 34 | 0 | 0 |
| Hand-overs | 21 or more | 64 | 1 |
| Refused for want of a lease | 14,848 | 0 | **7,151** |
| Messages a success at 4,500 | 17 to 20 | 5 to 10 | 9 |
| Accepted calls that failed | 1,252 | 0 | **20** |
| Median wait for a thread at 4,500 | 0.5 to 0.6 s | 0.05 to 0.13 s | 0.6 s |
| On time in the first 10 s after it | 9% | 91% | 47% |

The last column is worse than the middle one in all but hand-overs and messages. Its nodes fell much further behind, and one run each cannot say whether that was chance, or whether hand-overs had shed load by stalling their shards.
**So no gain is shown for the patient renewal,** beyond its test that no mirror is asked. A renewal waits about seven times for a thread, so no patience can fit it into a lease at such a lag.

## Wrong guesses

- An outage was first the time for which *most* holders had been out. A cluster that took 5 s over its first elections then opened a breaker. It is now the time for which *all* have, and a replica's starts again when it may vote.
- Without probes the simulator draws other numbers, and `SlowCommitsSimulationTest` then had one send in 1,200 refused. So had a37c69a0, once in 60 seeds: counting an early run had used up the send's time. Such a send is now accepted, unless it has been deferred before. Exempting only a burst's probation did not mend it.

## What it costs

- The server did not shrink. This and [the relays](3481-relays-for-a-viral-objects-look-ups.md) added about 330 lines.
- A shard that has a leader and still serves nothing is not down, unless it reports a slow disk or starvation. Its calls wait and time out.
- A breaker can stay open for 0.75 s after an election, where a probe closed it within 0.1 s.
- A node that is swamped and gets over 0.4 of a core keeps its leads. The case of [entry 54](54-a-few-full-nodes-among-many.md) should count as starved, and was not run again.
- A tick reads every row, ten times a second. Only messages are independent of the number of peers.

## What to do next

1. Repeat the three runs with bounded admission, three times each, and take back what then shows no gain.
2. Renew leases without waiting for a thread: let the map's holders keep theirs on a platform thread, and answer `catalog.lease` on the event loop.
3. Add a `Condition` for a returning node that only follows. Placement and reads already avoid every one but `WELL`.
4. End calls that are under way to a peer when it turns late, and let followers stand once their leader is unresponsive. Today only new work leaves within 0.5 s.
5. Fold `PeerLoadTable`'s quotes and `CommandTimes` into the table, and make starvation a threshold on the reported lag.
