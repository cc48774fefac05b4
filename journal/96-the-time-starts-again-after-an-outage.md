# The time starts again after an outage

> Decision, [invocations](areas/invocations.md). What does the deadline mean after an outage? It starts again, if the majority was really lost. A flood with faults is still a miss. Superseded by [1521](1521-one-deadline.md).

## The problem

The first promise gives an invocation 30 s from the moment that its home and the shards that it writes have a majority. Its deadline meant something else. Each outage of its
home counted up to 12 s, so two in a row used up its time, and a "last try" of 4 s [did not cure that](83-the-round-of-long-faults.md). A new workload of the simulator,
`RepeatedOutages`, failed on the old code within its first 25 seeds.

Overload with faults broke FINISHED too, and had not been diagnosed. We reproduced it with:

    ./driftwood chaos --traffic routed --rate 600 --storage 5 --compute 0 --cores 1 --faults kill,pause,cut_leader,cut_rack --minutes 4 --seed 141

The nodes' logs showed three causes.

1. **The clock was too mean.** After one triple fault, homes gave up 6 to 12 s after the majorities were back. A resumed invocation began at 8 s, for an election that takes
   about 1 s, and a lagging node gave up at 18 s.
2. **Retries waited for their share** for 10 to 17 s, while new work was still let in. Many were failed a second or two after they had begun.
3. **Attempts that wait for a dead peer cause no queue,** so admission goes on accepting async sends that cannot be finished in time. That is not mended.

## The choice

- A replica that sees its home's log stand still probes the home. If that fails for 5 s, *and* most holders cannot be heard, the clock stops, and starts again from 3 s (`Watch`).
  The same goes for a shard that the invocation was about to write. The last try is gone.
- A replica that was only cut off sees the same. It takes the new time back when the log shows that the others went on counting, so no new command is needed.
- A suspension ends at the age of 3 s if the shard's holders could not be heard, and at 8 s otherwise.
- The retry of an invocation that has written does not wait for the share of retries.

## Wrong guesses

- **A failed probe is not proof of an outage.** Our first version believed it, and broke ANSWER three times, with up to 37 s. The home had a majority, and was silent through a slow election, which
  is the likely cause. A late outcome is worse than an early failure, so new time now needs the failure detector to agree. Any other silence counts, up to 12 s as before.
- **Attempts that an outage costs cannot be excused.** We built that, and saw by reading that a function which kills its nodes causes the very outage that would excuse it, for ever. So five
  outages in a row can still end an invocation as `too_many_attempts`.

## The figures

Each is one run on a virtual machine of eight cores. Admission was replaced between the second row and the third.

| The overload campaign | FINISHED | Longest to an outcome | Also broken |
|---|---|---|---|
| Before | 41 | 23.5 s | |
| Dry runs, and outages of the home do not add up | 23 | 23.1 s | |
| The time starts again on a failed probe alone | 14 | 37.7 s | ANSWER 3 times |
| The same, and retries that have written do not wait | 7 | 23.3 s | |
| The same on a slower machine, where one restart took two minutes | 54 | 22.6 s | EXPLICIT 3 times, PROGRESS at 99.84% |
| New time needs the failure detector too | 11 | 21.6 s | |
| The same, and a retry that has written keeps 22 s while its node lags | 24 | 25.9 s | |

The runs differ too much for one of each to rank the last rows. **FINISHED is still broken under this flood, and that is a miss.** The last row halved all failures after a write, from 105 to 48, but
used most of the margin to the 30 s and did not help the check. We removed it in the commit "the longer limit for a half-done invocation is removed".

Without a flood, these kept every promise. Both also had the longer limit that was removed, and the new rules for witnesses.

| Campaign | Before | Failed after writing | Longest to an outcome |
|---|---|---|---|
| `chaos --traffic routed --rate 40 --minutes 6 --seed 131` | FINISHED once, in every run | 1 of 13,583, during an outage | 16.4 s |
| `chaos --faults cut_in_halves --minutes 3 --storage 9 --seed 331` | FINISHED 14 times | 1 of 5,498, during an outage | 22.8 s |

Seed 131 had also kept FINISHED with the code of the second row above, though it then broke ISOLATED three times.
