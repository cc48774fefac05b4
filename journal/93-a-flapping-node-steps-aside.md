# A flapping node steps aside

> Decision, [replication](areas/replication.md). Why did a flapping cut make bystanders late? The node kept its leads and was trusted again at once. Now it steps aside for 15 s.

## The problem

`cut_flapping` cuts one node off six times, for 0.2 to 2.5 s each, with up to 1.5 s between. A steady cut is over for bystanders after three seconds. This one made 2% to 21%
of their calls late for as long as it lasted.

The histories showed a burst of late calls at every cut, and the logs showed why. Most cuts ended before an election timeout, so the node kept its leads. When it did lose
them, it was handed them back in the next calm second. Its peers suspected it only after 1.5 s of silence and trusted it again at its first word, so they kept sending it
functions and reads. And TCP's backed-off retransmissions make a cut of 0.7 s into a stall of 1.4 s.

## The options

The first two were settled by argument.

| Option | Why not, or why |
|---|---|
| Suspect and elect sooner | A busy node or a collection looks the same. It would buy elections under load |
| Each peer avoids a node that has lately stalled | Under overload, or after a cut into halves, everybody would avoid everybody. And the node itself would still think every peer unfit to take its leads |
| **The node notices its own bad link** | Only it can see that several peers fell silent together while nobody else was heard. Its own pauses do not count, since silence is counted in ticks |

`FlapDetector` then holds the node down for 15 s after its last such silence. It uses what a swamped node already has: the node hands over its leads, takes none back, and says
on each reply that work should go elsewhere. Peers remember that for the whole 15 s, because they hear nothing during the next cut.

## The result

`./driftwood chaos --faults cut_flapping --minutes 6 --seed 302`, once for each, on two machines of eight cores:

| | Before | After |
|---|---|---|
| On time from 10 s into a fault | 3,966 of 4,039, and ISOLATED was broken five times | All 4,277 |
| Over a second in the first 10 s, at the other nodes | 1,078 of 21,094 | 639 of 20,703 |

## What it costs

A node that was cut off once, for over half a second, gets its leads back 15 s after the cut began, and not as soon as it ends. A link that flaps between just two nodes, or between a whole rack and the
rest, is not noticed, since the node still hears somebody. Nor is one that flaps less often than every 15 s, which is a series of ordinary cuts.
