# Overload, viral objects and parked calls on a quiet machine

> Decision, [testing](areas/testing.md).

Admission had been rebuilt, but measured only on a few busy cores. These runs had the reference lab on a virtual machine of 32 cores (AMD EPYC, Zen 3) that ran nothing else.
Each ran once with `--short --seed 9101`, on nodes that were still speeding up. The cores waited for the host for at most 3% of their time. No output was wrong.
All are from before the cores went to the call with the least slack (7015905c) and before df2f3080 bounded a cold node's calls.

## Overload, at e3a4f2bf

`bench overload --rows flood,disk,disks,kill,restart --warm-up 90 --probes 3`. Capacity was 228 a second. That is too low: the search ran out of steps above a saturated 203 from colder nodes. No call failed.

| Row | Result | Aim |
|---|---|---|
| Ten times capacity: on-time results in the worst 10 s, over capacity | **0.34**. Over all 30 s, 299 a second succeeded, with a p99 of 5.7 s. The host took 1.5 cores | 0.8 |
| Its refusals' p99 | **1,020 ms** | 100 |
| Until 95% are on time afterwards | 0 s | 5 |
| One disk at 5 MiB/s | 100% on time | 99.5% |
| All disks at 10 MiB/s | **50%** of their bytes became results on time, and 39% late ones. Replicas began **39** terms | 70%, 0 |
| A node is killed at 183 a second | None refused, and the longest took 704 ms | 2 s |
| All restart | 99% on time after 18.2 s. **303** of 9,501 succeeded late, and 1,458 were refused | 30 s, 0 |

`bench parked --warm-up 30` parked **1,020** calls at once, where the aim is 10,000. Of 20,330, 18,863 were refused and none failed. Memory peaked at 81% of the cap.

## Viral objects

`bench viral --rows outputs,ranges,beside --capacity 228.5 --measure 10`, with `--warm-up 75`, and on another machine of that kind with `--rate 20000 --warm-up 60`.

| Surge | Commit | Served a second | On time | Ordinary calls on time beside it |
|---|---|---|---|---|
| Outputs, 6,000 | e3a4f2bf | 5,999, at 3.0 ms each. Saturated, 8,200 | 100% in every second | 99.9% |
| Ranges, 6,000 | e3a4f2bf | 5,652. Saturated, 6,652 | 99.5% after 10 s; 58%, 51% and 67% in the first three | 99.9% |
| Outputs, 20,000 | ddef4dc8 | 3,226 | 17% | **77.5%** |
| Ranges, 20,000 | ddef4dc8 | 4,985 | 21% | **98.7%** |
| Ranges, 20,000, on the first machine | 9bf91d57, with its own harness | 5,700 | 27% | 97.8% |

At 20,000 the cluster serves less than at 6,000. Of the outputs alone, **1,424 calls failed** and 22,015 had no outcome in their reply. Of the ranges, 34,714 had none, and 16,982 at 9bf91d57.
The load was itself up to 263 ms late at its p99. We did not trace any of this.
