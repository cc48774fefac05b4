# Campaigns check that writes commit together

> Decision, [testing](areas/testing.md).

## The problem

The history checker judged each key by itself, and took a function's write to lie anywhere in its invocation's life. So it could not
tell a commit from writes that appear one by one.

## The checks

- **One moment.** A search for a global order would have been a second checker. Instead, all of an invocation's writes are taken to have ended
  when any of them was first seen, and the existing check of each key runs again. That covers gets, listings and functions' reads for nothing.
- **No lost update.** A key that a script read and then wrote is judged as if the write had been conditional on that version.
- **Sums.** An account's balance is its size, so no reply needed a new field. I did not add a sum of the audit's reads: a send that got no
  reply may still be accepted between two of them. Each transfer is held to the one before it, and the audit to the last.

A dead home may block the keys of its commits. A client cannot see which commits are in flight, so the checker excuses a late call if any
invocation of several keys on one of its keys was unfinished, as far as clients knew, while its home was down. That is too kind when a
client has walked away from its invocation.

Each breakage of `scripts/sabotage.sh` below was caught in its one run, with 18 s of the `accounts` load:

| Breakage | Violations |
|---|---|
| read-past-rows | ATOMIC 26 |
| lock-without-checking | ATOMIC 5 |
| write-past-rows | SAVED 381, LINEARIZABLE 81, ATOMIC 79 |
| commit-without-checking | SAVED 1,524, LINEARIZABLE 119, ATOMIC 91 |
| forget-applied-rounds | ONCE 3 |

## What the campaigns found

No wrong answer. But on saturated cores two campaigns broke PROGRESS, with 1 of 193 and 4 of 1,231 calls failing as `conflict`. Those made told appends to hot
logs, and one such log got a commit only every 3 or 4 s.

I first simulated random functions on seven keys, and no change to the turns gained more than a third at the 99th percentile. I concluded that the keys
were simply over their capacity. That was wrong: those functions seldom check two keys. With 48 calls that each update three keys in a random order,
the simulator collapsed as real nodes did. A run held one key's turn and waited 3 s at its commit for another key's reservation, whose holder was queueing for the first.

| Of 384 calls, those that failed (and the median time) | Three keys updated | Three told appends | Appends to two of five keys |
|---|---|---|---|
| As it was | 298 | 125 | 14 (4.3 s) |
| A rerun takes the turns of all its checked keys | 260 | 225 | 53 (8.2 s) |
| A short wait for each turn after the first | 295 | 112 | 0 (2.2 s) |
| A checked write that meets a reservation is a conflict | 16 | 0 (8.2 s) | 0 (0.9 s) |
| The same, and a rerun takes only the first of its checked keys' turns | 0 (4.5 s) | 0 (3.0 s) | 0 (0.5 s) |
| Whoever holds a turn ignores reservations | 0 (4.8 s) | 0 (1.7 s) | 0 (0.4 s) |

These were throwaway patches. What was built instead takes the turns in order before the commit. `ContentionSimulationTest` had 10 conflicts in 160 calls before it, and none
in 3,200 after.
