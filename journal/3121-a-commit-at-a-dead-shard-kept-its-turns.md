# A commit that waited for a dead shard kept its turns

> Bug, [invocations](areas/invocations.md).

**Found by** tracing a late call of a simulated outage. A healthy key without any row served nobody for 11 s.

**Cause.** A turn [is extended until its commit ends](2020-a-turn-outlasts-its-commit.md). Two attempts whose home had died each had the turn for the five or six seconds in which their plans got no answer.

**Fix.** A commit is extended only while neither its home nor one of its shards is known to be down. After that its lease runs out as usual.
To stop such an attempt would free the key a second sooner, but would cost a run whenever the breaker is wrong.

| | Before | Now |
|---|---|---|
| Simulated calls that need no dead shard and take over 5 s, of 14,900 sent in the first 10 s of 400 outages | 95 | 26 |
| The same of 80,000 that are sent later, in 600 outages | 58 | 62 |
| The longest stall of a hot key when two of five real nodes are paused, twice each, on a very busy host | 14.4 s and 7.2 s | 4.5 s and 4.0 s |

**Test.** `AttemptKeyTurnsTest.aCommitKeepsNoHealthyKeyWhileItWaitsForAShardThatIsDown`, which fails without the fix.

**Cost.** If the breaker is wrong, a rival gets the turn during a commit, and one of them runs again.
