# A follower relays for a node that cannot reach the leader

> Decision, [invocations](areas/invocations.md). What if only some nodes can reach a leader? A follower relays their commands, once.

## The problem

A node that is cut from only some of its peers keeps its leads, since its followers still hear it. Every node on the other side of the cut then had
no leader for those shards, for as long as the cut lasted. Its callers were refused or waited seconds, and `./driftwood chaos --faults cut_partly --seed 9116 --minutes 4`
broke ISOLATED. The same seed does so on ccb55c6, so this is old. Earlier campaigns had drawn that fault too seldom to show it.

## The options

| Option | Verdict |
|---|---|
| The leader steps aside once some node complains | Not built. The complainer may be the one that is cut off, and would then chase every lead round the cluster |
| A follower forwards any command that it gets | Not built. After a leader's death, commands would follow it into doubt, where today they wait for its successor |
| **A follower relays only when asked, once, and after the leader has answered a read** | Chosen. The sender asks only if a follower has just named a leader that the sender suspects |

A relay reports a refusal only if the leader surely never got the command, and otherwise says that the outcome is unknown. So the rule that nothing is sent again after a doubt still holds.

## What it showed

One run of each, at the same time on two machines:

| That campaign | On time during its faults | ISOLATED |
|---|---|---|
| Without the relay | 1,543 of 1,588 | Broken four times |
| With it | 1,504 of 1,505 | Kept |

`--faults cut_partly,cut_one_way,pause,kill --traffic routed --seed 9117` also kept every promise, and `PartialCutTest` fails without the relay. [The independent check](128-an-independent-check-of-the-new-work.md) read it, and ran its last campaigns on it.

## The cost

A relayed command takes a search, a read barrier and one more hop.
