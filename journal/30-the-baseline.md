# The baseline

> Decision, [testing](areas/testing.md). How fast was the first version that worked? The tag `baseline`, and what has been gained since.

The tag `baseline` is commit 78cb2df: the first on which the main job ran from start to finish and could be measured.
It has only the JVM engine, and simple placement. Later versions are measured against it.

## Its figures

    git checkout baseline && ./driftwood bench media --short --unshaped --json media.json

Three runs on a quiet 32-core machine (virtual, AMD EPYC). Twelve nodes had 24 of the cores, and the load had the
others. Each run made 100 new objects, and the page cache was warm. Rates are invocations a second.

| Seed | Goodput | Saturated | Native limit | Goodput over native | Saturated over native | Checked | Wrong | Refused | Failed |
|---|---|---|---|---|---|---|---|---|---|
| 1272773393 | 16.1 | 42.0 | 182.6 | 8.8% | 23% | 2,919 | 0 | 0 | 1 |
| 1804328806 | 18.0 | 37.2 | 175.9 | 10.3% | 21% | 3,595 | 0 | 0 | 0 |
| 1540608081 | 14.7 | 55.8 | 194.1 | 7.6% | 29% | 5,706 | 0 | 4 | 0 |

The aim was 30% of native, so this is a miss by a factor of three. The cause of the one failure was not kept.

Two things qualify these figures. No run was steady when its 120 s of warm-up ended, so a longer one might do better.
And at that commit the benchmark left each node its default cache of 1 GiB, where later ones allow 2% of the corpus.

## Why it misses

**Contact sheets set the goodput.** A sheet is allowed three times its native time, and sheets are a tenth of the mix,
so a rate fails once one sheet in ten is late. These are the median waits at the rate that each run reports:

| Function | Native CPU, ms | Median wait, ms | Late, in all three runs |
|---|---|---|---|
| `contact_sheet` | 471 to 532 | 1,044 to 1,321 | 3 of 87 |
| `transcode` | 120 to 135 | 307 to 342 | 0 of 102 |
| `preview` | 43 to 50 | 193 to 208 | 0 of 110 |
| `thumbnail` | 91 to 92 | 162 to 188 | 0 of 698 |

The median sheet takes 2.2 to 2.5 times its native time while only 5 to 7 of the 24 cores are busy. Any wait for a core
makes it late. In each run's first probe, at 22 to 34 a second, 48 of 90 sheets were late, against 16 of 557 others.

**Every node compiles every codec again.** Throughput began at 3 to 6 a second, and took about a minute to pass 20. A profile
on a busier machine put that in C2, at 20 to 30 s of CPU for each node, and 70% of it in allocating registers for huge
methods.

**Cores are idle at saturation.** The nodes kept only 14 to 17 of their 24 busy.

## What followed

Warming up for longer would not cure the first of these, since it is the speed of the guest that leaves sheets no room.
So we built the native engine, which compiles once for the cluster, and placement that weighs queues. With both, at
cb81f83, one run with `--warm-up 45` gave a goodput of 55.2 a second, or 26.7% of native, and 77.8 saturated. The median
sheet waited 1.9 times its native time. At 057d14c, one run with `--warm-up 90` gave 80.8, or 41.5% of native, and 96.5
saturated. Neither was steady yet, and neither was timed alternately with the baseline.

## Against it, alternately

    ./driftwood bench media --short --unshaped --objects 60 --warm-up 60 --probes 3 --probe 6   # and a reported run of 12 s

The baseline and 7ca91fc took turns on one quiet 32-core machine, each with its own benchmark code and a new seed. No output
was wrong, and nothing was refused or failed.

| | Goodput | Saturated | Native limit | Goodput over native |
|---|---|---|---|---|
| Baseline | 3.6, 5.0, 4.9 | 26.3, 22.1, 15.8 | 212, 193, 184 | 1.7%, 2.6%, 2.7% |
| 7ca91fc | 181, 173, 170 | 195, 190, 186 | 454, 424, 396 | 39.9%, 40.9%, 42.9% |

That is 35 times, and unfair: a minute of warm-up leaves the baseline far colder than in the runs above. **Against those it is
about 11 times.** No run was steady. The native limit doubled because the yardstick has [the same new decoder](39-a-thumbnail-skips-what-it-does-not-need.md).

| Step | Goodput afterwards, in separate runs |
|---|---|
| The baseline | 16 |
| The native engine, and placement that weighs queues | 55 to 81 |
| The decoder, [three commits for four](35-acceptance-rides-with-the-first-step.md), [cheaper commits](43-what-a-commit-costs.md) and [reads into a function's memory](40-a-window-beats-a-mapping.md) | 170 to 181 |

The last row's changes were not timed apart in this lab. Their own entries give what each saved, and the decoder is most of it.

## For the release

    ./driftwood bench media --short --unshaped --objects 60 --warm-up 60 --probes 3 --probe 6 --measure 12 --rows guest,outside,quiet,goodput

The baseline and 3d67600 took turns on one quiet 32-core machine (virtual, AMD EPYC), each run with a new seed. The baseline
has no rows, and its name for the reported run's length is `confirm`. No output was wrong, and nothing was refused. No run was steady.

| | Seed | Goodput | Saturated | Native limit | Goodput over native | Checked | Failed |
|---|---|---|---|---|---|---|---|
| Baseline | 214504480 | 2.6 | 11.2 | 162 | 1.6% | 745 | 2 |
| 3d67600 | 791016186 | 217 | 261 | 385 | 56.3% | 22,015 | 0 |
| Baseline | 864189640 | 5.0 | 14.9 | 187 | 2.7% | 1,118 | 0 |
| 3d67600 | 337835730 | 276 | 252 | 475 | 58.1% | 27,870 | 0 |
| Baseline | 92030653 | 0.9 | 15.1 | 200 | 0.5% | 821 | 0 |
| 3d67600 | 240436082 | 263 | 240 | 399 | 65.9% | 25,132 | 0 |

The medians are 100 times apart, which is unfair as before. **Against the baseline's warmer runs it is about 16 times.** The
cause of its two failures was not kept.

**The search for goodput now climbs past the saturated figure, which it did not before.** Saturation is measured first, and the
nodes go on warming up. Two of these three runs climbed, and the old search would have stopped them at 95% of saturated: about 240
and 228 a second, or 50% and 57% of native. So part of the gain over 7ca91fc is the benchmark's. Saturated throughput is
free of that, and rose from 190 to 252 between the medians, though those two were not timed alternately.

The yardstick moves too. A native thumbnail took 36.6, 27.8 and 35.5 ms, and the guest's 32.7, 30.0 and 34.1. The guest runs the
same C, so the first and last yardsticks were probably slow, and flatter their ratios.

What else was gained since 7ca91fc is [cheaper loops](60-a-loop-is-checked-before-it-starts.md), [fewer messages](61-where-a-media-calls-time-goes.md)
and [the JVM's options](62-cold-code-wants-huge-pages-and-little-inlining.md). [Goodput](2153-the-runs-that-the-manual-gave.md#measured-earlier) has these runs' other rows.
