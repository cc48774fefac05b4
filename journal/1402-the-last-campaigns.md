# Campaigns with new seeds still break promises of time (open)

> Bug, [load](areas/load.md).

## How it showed

Each seed of `./driftwood chaos` ran once at 5ee02a9f, three at a time on 23 cores of a busy host. **None lost data, gave a wrong answer or left replicas that differ.**

| Seed | Broken |
|---|---|
| 10022, 10024, 10026, and 10011 of [entry 824](824-campaigns-on-eight-shared-cores.md) | None |
| 10021 | ANSWER 8 times, up to 33 s, and ISOLATED with 98.5% just afterwards |
| 10023 | ANSWER 11 times, up to 37 s |
| 10029 | ANSWER 29 times, up to 41 s |
| 10030 | ANSWER 64 times, up to 43 s |
| 10012 of entry 824 | ANSWER 153 times, up to 54 s |
| 10025 | FINISHED 6 times |
| 10028 | FINISHED 3 times, and PROGRESS with 99.7% |
| 10027 | FINISHED once. Its replicas were not compared, because [one was damaged](1400-damage-to-cold-rows-went-unnoticed.md) |

At a1620a60, `scripts/sabotage.sh` caught all seven breakages.

## Cause

Of the 48 late outcomes that the timelines name, 45 were sent under [two slow disks](571-a-saturated-shard-took-new-calls.md), and the other three between faults. Seed 10025's calls
[waited for a lock](580-new-calls-competed-with-those-from-before-a-restart.md) while nodes restarted. Those of 10027 and 10028 were not traced.

## Fix

None beyond the attempts in those entries.

## Test

Those entries have theirs, which are expected to fail. The late calls between faults have none.

## Cost

None.
