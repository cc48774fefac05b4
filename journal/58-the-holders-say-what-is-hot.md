# The holders say what is hot

> Decision, [load](areas/load.md). How do hundreds of gateways learn that an object is hot? Its holders count look-ups, and say so in each reply.

## The problem

At 600 nodes, 3 to 9% of thumbnails were refused while cores stood idle ([42](42-six-hundred-nodes.md)). A gateway called an
object hot at three reads a second of its own, which there is 1,800 in all. Until then the object's queue counted against
its whole function. Work that did overflow went to nodes drawn at random, which pulled the object once and were not asked again.

## Who can know

| Source | Verdict |
|---|---|
| A holder counts the continuations that arrive, and says so in its receipts | Not built. Once work is spread or refused, no node sees all of it, and a gateway learns only after it has shipped |
| **A holder counts look-ups, and says so in their replies** | Chosen. Every use begins with one, wherever it then runs, and the answer comes before the first decision. It costs no message |

A look-up that several callers share counts for all of them. From 500 a second look-ups go to any holder, and each then
counts three times.

## Who takes the work

A copy at every gateway would move the object 600 times, to be read once a second. So the heat and the leg's cost give the
size of a `Crew`, and a ranking by hash gives its members. Every gateway computes the same, and treats them as holders. It
draws three at random, because a gateway that meets the object once a second remembers nobody's queue.

## What we saw

One 6 MiB photo, about 30 thumbnails a second through gateways drawn at random, uplinks of 100 Mbit/s, on six cores in all. One
run each. Those cores cannot fill three holders, so for the last two rows a member's share was set to a fifth of the real one.

| | Nodes | Who read the photo |
|---|---|---|
| Holders say nothing | 26 | Three nodes ran 98% |
| First version | 20 | 17 nodes. Three deputies got 37% of what was shipped, but 74% of the calls stayed at their gateways, with copies of their own |
| **Now** | 20 | 8 nodes. The three busiest ran 72%, and one call pulled |

The first version let hearsay lower the rate at which a gateway takes a copy for itself, which defeats the crew. Three other
runs, with larger thumbnails or at 40 a second, saturated the six cores and had timeouts, one of them with the holders silent.
They compare nothing.

## The cost

A deputy's first calls wait for its copy. An object that is larger than a node's cache gets no deputies. Refused calls look
nothing up, so the crew grows in steps as more is admitted. The thresholds are reasoned, not tuned, and no test on real
processes reaches them.
