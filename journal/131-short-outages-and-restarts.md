# Short outages and restarts

> Decision, [invocations](areas/invocations.md). Which outages did a home not notice? Short ones, islands and its own restart. Some campaigns still miss isolation. Superseded by [1521](1521-one-deadline.md).

With [the backlog bounded](130-a-bound-on-the-backlog.md), most invocations that still failed after writing were owed more time. The promised 30 s had started again, and their home had not noticed.

## What the homes missed

| The outage | Why it was missed | Now |
|---|---|---|
| Of the home, for 4 to 7 s | It took a stalled log and then a failed probe | A stall of 4 s is enough, if most holders cannot be heard |
| Of a shard being written, for under 5 s | The same | 1 s is enough, unless the home's leader is itself cut off |
| On an island of two storage nodes | Two holders could be heard, but had no witnesses | A node that lacks its witnesses counts that as a lost majority |
| Of the home, while another shard was down too | New time was withheld from a blocked invocation | It is withheld only for the outage of the shard that blocks it |
| A restart of every holder | No replica had lived through it | A starting replica assumes one, and adds up to 8 s while its node is not ready. If it is elected at once, it sets the ages in the log back |

**Assuming an outage in memory was not enough.** Seed 332 still failed twice, 6 s after its home was back. We did not find out whether the election came too soon to show a stall, or the replayed log seemed
to disprove it. Putting the decision in the log covers both, and a change of leader too.

## Attempts that an outage costs

[Entry 96](96-the-time-starts-again-after-an-outage.md) could not excuse them, since a function that kills its nodes causes the outage. But a node that lives to say that its attempt stopped at a silent shard
has shown that it was not killed. So it says that, until every replica has heard (`ExcusedAttempts`). With up to six outages in a row, the simulator failed 16 of 2,000 schedules before, and none of 3,000 after.
An attempt that dies with its node still counts.

We had expected to shorten the waits for suspected peers. The overload campaign kept FINISHED without that, so they are unchanged.

## The campaigns

Each ran once, on a virtual machine of eight cores. A has the first four rows above, B also assumes an outage after a restart, C also goes by the mean lag, and D also resets the ages.

| `./driftwood chaos` | Code | Kept every promise | Broke one |
|---|---|---|---|
| Six storage nodes | Before A | 501 | |
| | A | 502, 505 | |
| | B | 507 | |
| | C | 511, 513, 517 | |
| | D | 515, 522 | 526: ISOLATED at 97.9%, with 11 late calls during a drain |
| `--storage 9` | A | 503 | 504: FINISHED twice, after a restart. 333: FINISHED once, and ISOLATED at 85.6% |
| | B | 333, 334 twice, 506 | 332: FINISHED twice |
| | C | 512, 516 | 514: ISOLATED at 95.8%, with 7 calls during a stalled disk |
| | D | 332 twice, 521, 523 | |
| The overload campaign, seed 141 | A | | EXPLICIT 4 times, before small downloads had one deadline |
| | B | 141 | |
| `--faults cut_in_halves --minutes 3` | Before A | 331 on nine nodes, which had broken FINISHED twice | |
| | A | | 321: FINISHED once, where it had been 30 times |

None broke ANSWER. The longest time to an outcome was 21.9 s.

## What is left

- **ISOLATED is still missed in some campaigns.** In seed 333, every node lagged while two that had restarted shared the machine. We did not diagnose 514 or 526.
- In seed 321, an invocation that had written was blocked through two more cuts, and was failed 1.4 s after the second. Seeds 321 and 504 were not run on later code.
- The checker counts only the side of a cut that the fault names as impaired, so it may excuse a failure on one side and not its mirror image. We saw that by reading, and left it.
