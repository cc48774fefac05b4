# Each step of a call had its own timeout

> Bug, [invocations](areas/invocations.md).

**Found by** outside checks of recorded histories, which saw outcomes after up to 57 s on slow disks.

**Cause.** A step got 6 s and the router 2.5 or 10 s, so attempts abandoned commands that were succeeding, and sent them again behind themselves. Nothing looked at the time before Decide.
Home kept back 8, 12 or 20 s by three rules, and learnt of slowness only from confirmed commands. A starved shard [ran no call again](2365-a-starved-shard-failed-calls-early.md).

**Fix.** `InvocationDeadline` has the rule, and the worst case as a sum.

- An attempt carries its call's deadline. Each node measures how long each shard takes for a command, counting those that have no answer yet (`CommandTimes`).
- The router waits for a leader for as long as that and a majority are heard. A step, or an acceptance, gives up early only on silence (`StepClock`).
- An attempt plans, decides or sends a deciding write only if three commands still fit. A send whose whole round would not fit is refused.
- Home fails a call when just the one or two commands for that are left. A round that proves barred too late for another is failed in place of being aborted.
- A starved shard refuses new calls, and serves those that it has accepted.

The reserves, `SlowCommitDetector` and the router's second patience are deleted. Late outcomes in [the simulator](2650-the-simulator-could-not-see-slow-commits.md), of 1,200 calls:

| Keys written, and a commit's time | 1, 4 s | 1, 5 s | 1, 7 s | 3, 4 s | 3, 5 s | 3, 6 s |
|---|---|---|---|---|---|---|
| Before | 357 | 562 | 720 | 756 | 918 | 911 |
| Now, but steps give up after 6 s | 1 | 152 | The run fails | 4 | 4 | The run fails |
| Now, but attempts ignore the time | 0 | 0 | 0 | 16 | 239 | 139 |
| Now, but home ignores the command time | 0 | 4 | 148 | 14 | 220 | 211 |
| **Now** | **0** | **0** | **0** | **0** | **0** | **9** |
| Now accepted, and failed of those | 597, 1 | 541, 4 | 556, 147 | 484, 253 | 441, 218 | 446, 212 |

The first row is only roughly today's comparison: those simulated nodes had no `SlowCommitDetector`, so they refused nothing, and they tried each of home's commands five times.

**What is left.** The nine, we think, were decided just before the disks turned slow, and three commands of 12 s cannot fit. Nor can a long election together with two slow commands.

**Wrong guesses.**

- A step that simply had the call's 22 s would hold its keys, memory and place among large commits at a dead shard for that long. So silence is still given 6 s.
- With acceptance still limited to 6 s, and a barred round first aborted and then failed, 242 of 564 calls of one key were late at 6 s a commit.
- An attempt that is out of time does not fail its call, since only home knows whether an outage has earned it more.

**Tests.** `SlowCommitsSimulationTest`, which fails without each of the three parts above. `CommandTimesTest`, `SlowDisksTest.aCommandIsWaitedForAsLongAsItsLeaderIsHeardAndItsCallerHasTime`, and
`SlowShardsTest.orIfTheyStayStarvedAndStillCommitQuickly`, which was expected to fail. `andIsRunAgainIfItsNodesRecoverWithinFifteenSeconds` demanded that a starved shard start nothing, so its node now has no room until then.

**Cost.** Nothing is refused or failed up to 2 s a commit. From 3 s, about half of the calls are refused, and a third of the accepted ones with three keys fail although most would just have been on time.
Shards on slow disks refuse all new calls from 5 s a command, where it was 3 s. `Luggage` has a new field, and starved nodes are sent heartbeats.
