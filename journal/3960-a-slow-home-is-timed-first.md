# A slow home is timed before it accepts a long round

> Bug, [invocations](areas/invocations.md).

## The problem

With commits of 5 s, 1,085 of 6,000 simulated calls of three keys [were accepted and then failed](3650-holders-remember-an-early-run.md), where 25 had before. The guess was that the queues at keys were to blame. They were not, since each
of those calls has its own keys.

A round is refused if five commands would not fit into its 22 s, by the time that commands have lately taken. An unanswered command counts with its time so far, so a node needs 4.4 s to learn of a jump to 5 s. The failures are the calls of those seconds.
The logged note of an early run had hidden that by chance: it was a command before the acceptance.

## The options

Accepted and failed, of 1,200 named calls in ten seeds. A sixth come before the commits turn slow.

| Rule | Three keys, 5 s | Three keys, 2 s | One key, 5 s | One key, 7 s |
|---|---|---|---|---|
| Every send to a slow home first waits for an empty command | 200, 5 | **1,194**, 0 | **200**, 0 | 200, 0 |
| **Only a round of several keys does, after its function has run** | 247, 5 | 1,200, 0 | 535, 0 | 525, **137** |

The first refused six calls below capacity, whose attempts started 4 s late, and every call of one key that 5 s can still serve. The second holds up neither, and costs nothing while no holder reports a slow disk (`SlowHomes`).

## What is left

- Commits of 4 s still fail 91 of 334. One command cannot tell them from commits of 2 s, where it waits for the entry in flight too, and where every call succeeds. That is a known issue.
- The simulator's holders report a slow disk at once. Real ones take a sync and a heartbeat, and the calls of that moment are accepted as before.
