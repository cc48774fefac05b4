# Rivals take turns at the key's leader

> Decision, [invocations](areas/invocations.md).

## The problem

N calls that each read a key and write it all conflict but one, and so cost N² runs.

## The choice

The key's leader keeps a queue in memory, and looks the key up for whoever's turn it is. Nothing relies on it, so a new leader starts with none.

I first meant a turn to end by a message from whoever applied the holder's write. But a write can be applied by a reader, by the leader's own sweep, or inside a
command of its home, where no client sees it. So a turn ends when the leader's replica shows any new version of the key. The first in the queue looks for that each millisecond.

In `TurnsTest`, 32 rivals on four nodes each commit at the first try. Without the queue that test fails.

## What a turn cannot do

64 callers each made a thumbnail and then appended to one key with `dw_append`, which returns the version and size. Three nodes shared four cores of a busy host, where a plain put took 19 ms.
Each figure is from a run of 15 s.

| Calls a second | 9bf91d57 | With turns |
|---|---|---|
| From a JPEG of 2 MB | 72, 76 | 8, 10 |
| From one of 25 KB | 80 while cold, 143, 152 | 9, 11, 10 |
| The shipped `append` alone, which is now blind | 267 | 179 |

Every call succeeded, and every size was true. But a turn spans four commits in a row: plan, stage, decide and apply. Handing it on at the stage would leave two,
and chaining each row on the one before would leave one, or 50 a second here. Neither reaches 80% of the old rate, so neither was built. Only a queue whose writes share log entries can.

## Turns at several keys, and nodes that stop

With 16 callers that each updated the same three keys in random order, 13 of 64 calls failed. Reading the code showed three waits that only a timeout ended:

- A round waited for a reservation while it held other rows, which the reservation's holder needed. An update of a reserved key now conflicts at once.
- A turn lapsed while its holder queued for the next key. It is now renewed meanwhile.
- Each waiter of a paused node was given its turn, and kept it for a whole lease. It is now passed over.

Each has a test that fails without it, but **none has a measured gain.** The crossed updates were cured first, by taking turns in the order of names. Under an outside
check that pauses nodes while calls make one to three numbered appends to shared logs, 9 of 320 accepted calls failed before these changes, and 14 of 350 and 12 of 295 after them.
The cores were 95% busy each time, on a host with a load of 130 to 200, and other changes lay between the first run and the others. 9bf91d57 lost none in its one run.
No answer was wrong. A key whose writers take turns still commits only a few times a second on starved cores, and the old code had no such limit.
