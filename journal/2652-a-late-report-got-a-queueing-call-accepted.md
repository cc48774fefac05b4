# A late report, or a lapsed turn, got a queueing call accepted

> Bug, [invocations](areas/invocations.md).

**Found by** [the simulator](2650-the-simulator-could-not-see-slow-commits.md), in the search for why 0.5% to 5.5% of accepted calls failed on busy cores.

**Cause.** A gateway that had not heard of its attempt after 600 ms took it for lost, and had the send accepted. A report is due after 375 to 575 ms, so on busy nodes whole queues were accepted.
And a turn was last renewed before its commit. In a slow one the next caller got the turn, and was accepted with a plan that had to lose.

**Fix.** A gateway waits 3 s for an attempt's first word, and hedges meanwhile. If the last word was that it queues, silence gets it refused. The node's heartbeat extends a turn, or a place in a line, until its commit ends.

| Failed, of accepted | Two of three keys, 0.5 s a commit | The same, reports up to 0.5 s late | Up to 1.5 s late | One key, 2 s a commit |
|---|---|---|---|---|
| Silence accepts | 0 of 406 | 21 of 490 | 120 of 536 | 0 of 381 |
| Turns lapse | 2 of 394 | 2 of 414 | 0 of 401 | 58 of 379 |
| **Neither** | **0 of 418** | **0 of 423** | **0 of 410** | **0 of 381** |

**Tried and dropped.**

- To accept every call only with its commit, or after 3 s. Functions that compute up to 0.8 s between effects then failed 0 of 231 and not 7 of 263, and at 1 s a commit 0 of 344 and not 3 of 363. Nothing else changed.
  But every long call could then be refused for 3 s at a busy disk or core, and none would be hedged.
- To do so once any of a function's calls had been seen at a key. That gained nothing.
- To extend a turn only while the holder's node measures slow commands. The first command is its gateway's, so it may measure none.

**What is left.** A call that computes for over 3 s is accepted before it queues: 223 of 364 such calls failed. So did 2 of 367 quick ones of two keys at 1 s a commit, and 24 of 343 at 2 s.

**Tests.** `SlowCommitsSimulationTest`, `PendingSubmissionTest.oneThatWasLastHeardOfInAQueueIsRefused`, `TurnQueueTest.aHolderThatIsCommittingKeepsItsTurnUntilItFallsSilent` and `AppendLineTest.oneThatIsCommittingKeepsItsPlace`.

**Cost.** Below capacity nothing is refused: 1,200 of 1,200 succeeded. Above it, with late reports, refusals rose from 55% to 66%, and successes fell from 416 to 410.
A call whose attempt is lost unheard, and which gets no hedge, ends 2.4 s later. A holder at a silent shard keeps its keys for 6 s and not 1 s. There is a new call, `turn.extend`.
