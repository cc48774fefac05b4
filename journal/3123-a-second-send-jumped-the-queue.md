# A second send was accepted however long its keys' queues were

> Bug, [invocations](areas/invocations.md).

**Found by** sorting the failures of `chaos --seed 31201` on very busy cores by how each call had been accepted. Of 394, about 350 had been accepted before they ran, while another send of their id was still held back.

**Cause.** This came with [the count of early runs](2804-an-early-run-is-counted.md). A send that finds another's count must be accepted before it runs, and so skips all that keeps [queueing calls](2020-a-turn-outlasts-its-commit.md) from being accepted.
Any client that sends twice at once, or gives up after a second and resends, was accepted at once. The simulator sent each call on slow disks only once.

**Fix.** While its function's calls are held back at its gateway, such a send waits for the id's record until it is 3 s old, and is otherwise refused (`SecondSends`). The count may be that of a dead gateway, so after 30 s of refusing an id a gateway accepts it as before.
Home could say whose count it is, which would shorten that, but only with a new format.

| Failed, of the simulated calls that were sent twice and accepted | One key, 0.5 s a commit | Two of three keys, 0.2 s | Two of three keys, 0.5 s |
|---|---|---|---|
| Without any count | 0 of 296 | 0 of 322 | 0 of 241 |
| Before | 285 of 600 | 267 of 600 | 400 of 600 |
| **Now** | **0 of 229** | **0 of 241** | **10 of 183** |

We think that those ten came before their gateways had seen a queue. To wait in every case would delay each resend after a gateway's death by 3 s.

These campaigns had eight cores of a host at a load average of 200 to 400, unless noted, and logged each step. The later code also has [the patience with shedding](3122-shed-callers-went-ahead-without-a-turn.md). None lost data or gave a wrong answer.

| Seed and options | Code | Succeeded, with a majority | Failed after such an acceptance | Slowest outcome | Broken |
|---|---|---|---|---|---|
| 31201, `--minutes 4` | Before | 6,755 of 7,033 | 366 | 23.4 s | PROGRESS |
| The same, joined on its cores by other clusters and simulations | Now | 11,365 of 11,451 | 10 | 71.3 s | PROGRESS, ISOLATED, ANSWER, EXPLICIT |
| 31202, `--minutes 2 --rate 35` | Before | 3,334 of 3,523 | 163 | 26.7 s | PROGRESS, ISOLATED, EXPLICIT |
| The same, at the same time and on the same cores | Now | 4,114 of 4,187 | 7 | 27.1 s | The same |
| 31201, `--minutes 4`, at a load average of about 140 | Now | 5,548 of 5,549 | 8 | 22.1 s | ISOLATED |

The fourth column includes calls that the checker excuses, and is matched from the logs by time. The second run fell behind at about the moment when the other clusters started, and took three minutes to settle. We did not prove that they were the cause. The pair of seed 31202 was run for that reason, and shows no such difference.

**Tests.** `SlowCommitsSimulationTest.orTheirClientsSendThemTwiceAtOnce` fails 549 calls without the fix. `CrowdedGatewayTest` demanded that such a resend be accepted at once. It now demands a refusal, and the acceptance after 30 s.

**Cost.** Only while a function's calls are held back: a resend takes a look-up more, and five a second while it waits. One whose first gateway has died can get 429 for 30 s at each gateway.
