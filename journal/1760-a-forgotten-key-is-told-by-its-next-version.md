# A forgotten key is told by its next version

> Decision, [invocations](areas/invocations.md).

## The problem

A key that was absent, and was then written, deleted and forgotten during one run, passed that run's check ([1510](1510-rows-are-staged-by-key.md)). It needed a
`store.keep_replaced` shorter than the run, or a node that was paused for longer than that. A write was safe already, since the floor had passed the version that it was
promised. A key that was only checked was not, and nor was a lock that is made and removed in one run. So two holders of one lock could both commit.

## The options

| Option | Verdict |
|---|---|
| Keep a tombstone for at least the longest run | A run has no longest time: its clock stops while its home is down. Tombstones would also need a second queue of expiries |
| Refuse a short `store.keep_replaced` | The same, and it takes a setting away |
| **A stamp carries the key's next version, and a forgotten key matches only while the floor is below that** | Chosen. It needs no clock and no new state |

## What it costs

The floor is the shard's, so another key's tombstone can raise it, and a run that depends on an absent key is then run again for nothing. The floor moves only at a tick, which is once a minute
by default. Writes to absent keys paid that already.
