# Campaigns on eight cores still fail (open)

> Bug, [testing](areas/testing.md).

`./driftwood chaos --minutes 4` ran with seven nodes on eight cores of a busy host, which builds and tests used too. Most runs logged each step of each call. None of these lost data or gave a wrong answer.

| Seed and options | Code | Succeeded, with a majority | Slowest outcome | Broken |
|---|---|---|---|---|
| 27001 | Before | 5,859 of 5,872 | 29.2 s | PROGRESS, ISOLATED |
| 28001 | Before | 6,431 of 6,450 | 24.9 s | PROGRESS, ISOLATED |
| 28002 | Before | 6,067 of 6,067 | 24.9 s | |
| 28003 | Before | 7,918 of 7,918 | 27.1 s | ISOLATED |
| 28001 | A first form of [gaps](2830-blind-writers-and-holders-starved-each-other.md) | 5,747 of 5,760 | 25.2 s | PROGRESS, ISOLATED |
| 27001 | Gaps | 6,141 of 6,144 | 24.8 s | ISOLATED |
| 28010, `--minutes 1 --rate 140 --faults split` | Gaps | 8,433 of 9,128 | 123.4 s | Those two, ANSWER, EXPLICIT and BOUNDED |
| 28004 | Gaps | 7,168 of 7,210 | 24.9 s | PROGRESS, ISOLATED |
| 28005, `--rate 30` | Gaps | 3,508 of 3,508 | 13.7 s | |

Seed 28004 ran once more with [the longer pace](2835-a-pile-up-outlasted-the-cold.md), at a load average of up to 200. Refusals no longer doubled after a minute, but its cores stayed full to the end, and it broke PROGRESS, with 7,733 of 7,768, and ISOLATED.
The load of 140 clients a second was not tried on the code before.

## What is left

- **The pile-up after an outage.** The default load needs over half of these cores when warm, and all of them when cold. So the clients of a long outage keep them full for longer than the minute that is excused, and a command takes about a second.
  Calls of several shared keys then fail if they lose a run or two. In seeds 27001 and 28010, four fifths of all failures, excused ones included, had been accepted without a step of their commits.
- **The catalog.** In `power_loss_without_some`, the map's group and over two thirds of the shards can wait for witnesses. Calls to the other shards then get 503, as [documented](../docs/architecture.md#the-catalog).
  The checker does not excuse that, so such a seed breaks ISOLATED on any cores. All 51 refusals that we read of seed 27001 were these.
- **Not explained.** A program that takes the lock `NAME.lock/` sometimes conflicts at the key `NAME.lock`, and runs again.
