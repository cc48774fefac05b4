# A few full nodes among many

> Decision, [load](areas/load.md). What if only a few nodes among hundreds are full? They hid in an average, which broke the first promise. Now they say so, and others take their work.

## The problem

Among [600 cold nodes](42-six-hundred-nodes.md), at least 724 accepted invocations had no outcome after 30 s, and no node was
down. 75,129 attempts had stopped because a look-up was not answered, and 97% of those were for three objects. Their holders
were full, and could not commit for the invocations whose homes or outputs were there too.

Nobody shed that work. A gateway is paced by the *mean* wait at the peers that it calls
([52](52-pace-by-the-wait-for-a-thread.md)), which a few nodes among hundreds hardly move. A holder's quote told only of its queue
for guests, which was short. And votes and appends stood in the same queue as look-ups.

## What did not work

Fifteen nodes on one host, at 400 calls a second, with the three holders of the hottest key moved to one core beside six busy
loops. One run of each, on a busy host. Waits are from the client's first send.

| | On time | Failed at the time limit | Longest wait, s |
|---|---|---|---|
| As it was | 41% to 52% | 1,076 | 59 |
| A node whose calls wait 100 ms refuses look-ups and continuations | 41% to 57% | 1,064 | 36 |
| And the refusal reports that wait | 0.5% to 10% | 74 | 22 |

That is the commit "cluster: a node that is far behind refuses look-ups and continuations at its door". The next takes it back.
**The wrong guess was that the full nodes should refuse more.** They were still the leaders of their shards, and most of those
shards had an idle replica that could have led.

## The choice: a node says that it is swamped

A node is *swamped* while it is over 100 ms behind, and twice as far as its peers (`Lag`). The comparison matters: a cluster that
is full everywhere has no swamped node, and is left to the turnstile. Every reply carries the flag, and each step below uses it.

| Step | Why | What was seen |
|---|---|---|
| It takes no continuations, is asked last for look-ups and bytes, and after a second hands over its leads | Most of its work can be done elsewhere | The case above, at 200 a second: 939 failures and a longest wait of 74 s became 1 and 23 s |
| Leads come back one at a time, and only to a node that keeps up (`Ambition`) | Under churn, a cold node took all of its leads at once, and its shards stalled | Churn at 200 a second had been late in four campaigns of eight. The next had 45,174 of 45,174 succeed |
| Other calls wait at a `Door`, and enter the run queue four at a time | Hundreds of peers with one call each make that queue as long as an election timeout | No change that we could see on one host, where there are few peers |
| A late timer counts as lag, and searches for a leader wait at the door too | Under a CPU quota, messages wait in the kernel, where we did not look. And every gateway polls a shard that has no leader | Alone, no better |
| A group that needs swamped nodes, and misses no voter, has an election timeout of up to 5 s | Its leader stepped down, and no election could finish | With holders capped at 0.20, 0.15 and 0.12 of a core, every call succeeded, the longest in 23 s. Before, 0.15 left shards without a leader in two runs of three |
| Home gives up after 14 s, not 22, if it or the written shard needs swamped nodes | Closing took 10 s there | **Taken back.** It showed no gain here, and under churn nearly every failure came at that limit |
| Leads go only to a node that has kept up for 2 s | Nodes that fell behind together passed a lead among themselves, and lost it | Found in the logs of that run, and by reading |

These are single runs, each on top of the last, and the host's load varied from 70 to 240. They show causes, and cannot
apportion the gain.

At 600 cold nodes, with the first three steps, the same load left no invocation pending. A harder one left nine of 2.2 million, and on a later commit none
([docs/capacity.md](1828-the-earlier-runs-on-separate-machines.md#cold-nodes)).

The earlier time limit is in "invocation: give up sooner when closing needs swamped nodes".

## Two bugs that it uncovered

Asking every successor to have kept up left some leaders that were leaving their group with none. Such a leader removed itself,
Ratis hung while closing it, and the node stopped. That path had always been there, and was now common. A leader no longer removes
itself, and only a swamped one is choosy.

One campaign ended with a shard that never finished moving. Ratis wants a snapshot to have a file, so we gave it the file of the
replica's vote, whose length it notes once. A replica that had voted for `s10`, and then for itself as `s0`, had a file one byte
shorter, and every snapshot that it tried to send failed. It needs names of different lengths, which no lab of ten nodes has.

## Where it stops

[Entry 78](78-a-starved-node-does-only-consensus.md) has since moved this limit.

`./driftwood chaos --faults starve --traffic hot_key` caps two or three holders of one shard at 0.04 to 0.15 of a core. **It still has
late outcomes.** An idle node needs 0.04. At 0.10, a health check takes up to 2 s, and the node cannot hear its witnesses in time,
so it stops acknowledging and reports itself not ready. Its shard then has no majority that can commit, and its invocations
end when it has one again, as after a pause. No answer was wrong. [2141](2141-the-checkers-rules-in-full.md#what-they-showed) has the last figures.

## What it costs

- A cold node on a crowded host is often swamped for a few seconds, and so hands over leads that it takes back 15 s later.
- A group of swamped nodes is slower to replace a leader that falls silent.
- A swamped node keeps its replicas. Only a node that misses roll calls for long enough loses them.
- Work for an object whose holders are all swamped is still accepted, and may fail as `timed_out`. It would be better refused.
