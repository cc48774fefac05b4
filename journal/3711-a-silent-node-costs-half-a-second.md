# A silent node costs about half a second

> Decision, [replication](areas/replication.md).

## The problem

A killed node's port closes, and that cost no late call. With one of five nodes paused at 700 small calls a second, 391 and 443 calls that went to the *other* nodes were late, most by the same 2.6 s.
That was the patience with a leader: its shards had elected another after 1.3 s, but commands went on waiting. Reads waited a whole second for it. The shipped clients waited 16 s.

## The rule

[The table of peers](3480-one-table-of-peers.md) calls a peer late after 0.5 s without a frame. That moment now has consequences.

- Calls that have another way end: queries, read barriers and continuations (`Rpc.endsWhenLate`). One that is made later keeps its own patience, since it was somebody's last resort.
- Followers stand, as they do for a closed port, if each finds the leader late and has not been called by it.
- A command waits for a late leader only until another says that it leads.
- A client whose reply is overdue asks for the node's health, and resends elsewhere if that goes unanswered for 0.4 s. The wait doubles with each node that it leaves, so a slow link ends no call.

None of this bears on safety: an election is an ordinary one, and each of these calls could always fail in doubt.

| Option | Why not |
|---|---|
| Standing once the leader is unresponsive | That takes 1.5 s, which is longer than the election timeout |
| Standing on one follower's word | One bad link would move the lead to and fro |
| Ending every call to a late peer | A command to a leader that is only collecting garbage would be left in doubt |
| A shorter election timeout | Heartbeats wait for threads, and a follower that is the spare is called only every 0.42 s |

## The figures

Late calls that went to the other nodes, in two runs each. A fifth of the load is 140 calls a second.

| Before | After, on nodes that were still compiling |
|---|---|
| 443, 391 | 199, 72 |

Among 23 nodes, 1% of ten seconds is 2.3 s of one node's calls. These were 3.2 and 2.8 s, and are 1.4 and 0.5 s. The load's own client does not leave a paused node, so about 300 calls waited there in every run.

## What it costs

A leader that is stopped for over half a second loses its lead, where it had about one second. A group that relies on swamped or returning nodes keeps its longer timeout.

## Afterwards

- **A call whose attempt went to a node that turns late is hedged at once,** and as a retry. The hedge at 600 ms is background work, and so was not started near capacity. A send still has one hedge at most.
  Two runs at 800 a second then had 239 and 65 late calls, so no gain is shown for small calls at this load. Placement's own memory of silent peers went with it.
- **What was left were look-ups,** 33 of 36 slow phases in one trace. While the others refused for want of a leader, the late holder was asked as a last resort, for 1 s and then 2 s. It is now left out, as a suspect is.
  Three runs at 800 a second then had 1,848, 358 and 132 calls that were not on time, but the machine's load average was over 200, so they compare with nothing above.
  Every tenth late call was sampled, and the slowest of those took 2.3, 1.4 and 1.7 s. **Repeat this on a quiet machine, with 23 nodes.**
- **The Node.js client,** given all five nodes while one was paused, had 1 of 200 calls late, at 1.05 s. The old one had 35, at up to 16 s.
- **A wrong guess:** that this failover made `DamagedReplicasTest.aLeaderThatFindsTheDamageWhileItSendsItsStateToANewcomerHandsOver` fail on a crowded machine. Starved of CPU, it failed in 3 of 12 runs,
  in none of which `FastFailover` stood, and in 3 of 12 at 30149166 too. The next guess, that the lead left first, was wrong too. The log showed that a slow test gave the new table time to get its parity,
  which then mended it in place. The test expects the state to be replaced, so it now removes the parity, as others do.
