# One lock table at the leader orders all writers of a key

> Decision, [invocations](areas/invocations.md).

## The problem

Only a call that had read a key queued for it. A plain write went straight into the log, and spoilt the holder's run. So a turn could be *reserved* in the log, which took an entry, and three rules guessed when that would pay.
A write that met a reservation asked the leader for a gap, wrote again, and told the leader that it had left. [Some calls were still accepted and then failed](2830-blind-writers-and-holders-starved-each-other.md).

## The options

Only the last was built.

| Option | Why, or why not |
|---|---|
| Plain writers ask for the lock | A round trip for every put, at keys that nobody locks |
| The leader answers "locked" in the machine's place | Each kind of command has its own answer, and only the log knows whether an earlier send applied |
| Each entry carries the locks that are held | A new format, and a write that is already in flight still spoils a turn |
| **The leader delays the command, under a shared lock that it takes and gives back itself** | A delay can change no answer, and such a lock needs no lease |

A command waits for 250 ms at most, and is then sent back as busy, so that a locked key does not pass for a slow shard. It keeps its place when its router sends it again. A key is in the table only if somebody asked for its lock in the last 30 s.

Two waits would have been circles. A holder's write bypasses its node's batch for the key, which may be waiting for that very holder. And a holder that is waiting for another key lets a waiting writer go first.

## What it gains

Simulated calls of 1,200, of which half append blindly. Each cell has unnamed and named ids.

| Keys, and a commit's time | Succeeded before | Failed before | Succeeded now | Failed now |
|---|---|---|---|---|
| 2 of 3, 0.5 s | 775, 774 | 4, 1 | 835, 843 | 0, 0 |
| 2 of 3, 0.3 s | 795, 793 | 0, 0 | 903, 903 | 0, 0 |
| 1, 0.5 s | 772, 780 | 0, 0 | 810, 817 | 0, 0 |

Loads without blind writers are as before. No turn takes a log entry, and seven kinds of request became five. [On real nodes](3964-one-commit-what-is-met-and-what-is-not.md#hot-keys), appends that are told their size got through five to ten times as often beside blind ones.

## What it costs, and what is left

- A put now waits for any turn at its key, and not only for a reserved one. That is about three commits, or a lease of 1 to 3 s if the holder is stuck.
- A new leader has no locks, where a reservation outlived the election. That costs a holder one run.
- A writer that rows of checks keep passing still reserves its key in the log. Its adversaries are staged, and staging takes no lock.
- The line of appends stays, as the lock's third mode. Calls that compute for seconds before they queue still fail, since they are accepted first.
