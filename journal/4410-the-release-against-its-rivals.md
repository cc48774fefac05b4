# The release against the previous build, the first version and sharp

> Decision, [testing](areas/testing.md).

The release is 54b080bd, the previous build a37c69a0, and the first version 78cb2df. Later changes of that day, most of them to admission and fail-over, are not in these figures.
**Goodput for phones is 1.33 times the previous build's, where the aim was 1.5.** No output of either was wrong, and no call of either failed.

## The method, and why

One hour of one quiet machine (32 virtual AMD EPYC cores) had to hold 18 searches for goodput, three of the first version, and the peers.
One lab of 24 cores at a time, as in [2152](2152-goodput-against-the-release.md), needs an estimated 42 minutes for the 18 alone. So three labs ran side by side, on cores 0-9, 10-19 and 20-29.
Each had four nodes of two cores, and two cores for its load. They shared one disk. The cost is that the figures are of a smaller cluster than 2152's, and do not compare with them.

A round was the previous build in all three mixes, then the release in all three, then the first version beside one comparison with sharp and one run with intermediates.
The script is `comparison/run.sh` of commit 2126fa24, which calls a37c69a0 "0.2.0" by mistake. Both builds ran under the release's load generator, on one corpus for each mix:

    ./driftwood bench media [--checkout OLD] --mix MIX --rows goodput --storage 4 --compute 0 --cores 2 --unshaped --uncapped \
      --seed 4410 --objects 100 --warm-up 105 --probes 4 --probe 5 --measure 15

## Every run

Rates are a second, on 8 cores. Probes are the offered rates, with those that failed in brackets. Refusals and outputs are of the whole run, overloaded probes included.

| Mix, build, round | Saturated | CPU ms, guest ms, compilers' % | Probes | Offered | **Goodput** | On time | p50, p99 ms | Refused | Checked |
|---|---|---|---|---|---|---|---|---|---|
| Reference, old, 1 | 109.6 | 70.3, 45.1, 7.5 | 88, 99, (104), 101 | 101.4 | **98.8** | 100% | 105, 530 | 79 | 12,120 |
| 2 | 116.1 | 62.3, 41.0, 7.1 | 93, 104, 110, 113, 119, 125, (131) | 124.8 | **125.9** | 100% | 176, 623 | 66 | 15,142 |
| 3 | 132.2 | 60.8, 40.2, 5.8 | 106, 119, 126, 129, 135, 142, 149, 157 | 148.8, after 95.3% at 156.6 | **145.6** | 100% | 149, 389 | 109 | 19,974 |
| Reference, new, 1 | 145.6 | 53.9, 37.7, 5.7 | 116, 131, (138), 135 | 134.7 | **130.3** | 100% | 120, 450 | 13 | 15,621 |
| 2 | 154.3 | 50.3, 35.2, 5.2 | 124, 139, 147, 150, 158, 166, (174) | 165.9 | **165.8** | 100% | 284, 599 | 233 | 19,513 |
| 3 | 155.3 | 50.9, 36.2, 5.3 | 124, 140, 148, 152, 159, (167) | 151.1, after 94.5% at 159.0 | **152.6** | 100% | 224, 488 | 223 | 20,916 |
| Phones, old, 1 | 51.8 | 151.8, 106.8, 8.5 | 42, 47, 49, 50, 53, 56, 58, 61 | 61.4 | **57.6** | 100% | 147, 638 | 0 | 7,632 |
| 2 | 67.5 | 124.9, 91.8, 6.7 | 54, 61, 64, (66) | 64.1 | **59.3** | 99.5% | 256, 859 | 22 | 7,213 |
| 3 | 64.7 | 130.3, 96.9, 5.1 | 52, 58, 61, 63, 66, 70, (73) | 66.0, after 98.3% at 69.5 | **62.8** | 100% | 160, 536 | 35 | 9,397 |
| Phones, new, 1 | 70.3 | 115.6, 88.0, 6.7 | 56, 63, 67, 68, 72, 76, 79, 83 | 83.3 | **78.9** | 100% | 169, 479 | 0 | 10,304 |
| 2 | 80.8 | 99.7, 77.6, 6.4 | 65, 73, 77, 79, 83, 87, 91, 96 | 95.7 | **90.4** | 100% | 232, 576 | 3 | 11,393 |
| 3 | 73.3 | 107.9, 83.1, 6.4 | 59, 66, 70, (71) | 69.6 | **65.1** | 99.7% | 274, 920 | 5 | 9,027 |
| Real, old, 1 | 49.7 | 160.3, 116.7, 7.7 | (40), 20, 30, 35 | 34.8 | **30.7** | 100% | 93, 899 | 23 | 5,310 |
| 2 | 63.7 | 130.8, 95.0, 8.1 | 51, 57, (60), (59) | 57.3 | **52.2** | 99.0% | 191, 1,198 | 2 | 6,541 |
| 3 | 59.3 | 134.8, 97.3, 9.1 | (47), 24, 36, 42 | 41.5 | **37.6** | 100% | 101, 914 | 0 | 6,064 |
| Real, new, 1 | 76.9 | 103.2, 78.9, 6.6 | 62, 69, 73, 75, 79, 83, 87, 91 | 91.2 | **85.3** | 99.9% | 230, 709 | 0 | 11,128 |
| 2 | 91.3 | 88.2, 67.0, 6.7 | 73, 82, 87, 89, 94, (98) | 93.5 | **90.6** | 99.6% | 283, 723 | 11 | 11,120 |
| 3 | 78.2 | 99.3, 74.0, 7.5 | 62, 70, 74, 76, 80, 84, (88) | 84.0 | **88.0** | 100% | 161, 537 | 40 | 11,096 |

| New over old | Goodput, of the medians | Round by round | Saturated, of the medians | CPU for a call, of the medians |
|---|---|---|---|---|
| Reference | 1.21 | 1.32, 1.32, 1.05 | 1.33 | 0.82 |
| Phones | 1.33 | 1.37, 1.52, 1.04 | 1.13 | 0.83 |
| Real | 2.34 | 2.78, 1.74, 2.34 | 1.32 | 0.74 |

## How far to trust them

- **The real mix's 2.34 overstates the gain.** In two rounds the old build failed its first probe of 5 s, after which the search cannot exceed 70% of the saturated rate. The round without that gave 1.74.
- The reference mix's ranges overlap, and the new median is only just above the best old run.
- Goodput is often above the saturated rate. That is measured first, on colder nodes, and a window of 15 s can hide a small backlog. Four searches ended at the top of their climb: one old and three new.
- The host took up to 0.5 of a lab's 8 cores in the old build's runs, and up to 0.1 in the new one's. The old build's first round, its slowest, was the most disturbed.
- Ten clips reach the real mix's HDR clip in 4K, but not its H.264 one in 4K.

## Why 1.5 is missed

A saturated call for phones takes 108 ms where it took 130, and 83 of them are in the guest, where 97 were. A ratio of 1.5 in throughput needs 87 ms, so the platform would have to cost 4 ms where it costs 25, compilers included.
[3999](3999-real-files-where-it-stands.md) has the guest's profile and its limits, and [3964](3964-one-commit-what-is-met-and-what-is-not.md) the platform's.

## The first version

It has no decoder for HEIC or HEVC, so it ran only the reference mix. It used its own benchmark, with the same seed and cluster and a warm-up of 120 s. That reads from the page cache, and takes its time limits from its own slower codecs, both of which favour it. So short a warm-up does not ([30](30-the-baseline.md)).

| Round | Saturated | Probes | Goodput | Checked |
|---|---|---|---|---|
| 1 | 11.5 | (7), 4, 5, (6) | 4.6, after 98.9% at 5.2 | 1,617 |
| 2 | 11.4 | 7, (9), (8), (7) | 5.9 | 1,245 |
| 3, disturbed | 5.2 | 3, (4), (4), (3) | 2.6, after 91.8% at 3.1 | 897 |

The third exited with 1: a transcode used more than 10 s of CPU and failed, which that benchmark counts as wrong. The release has 33 times its goodput and 13.5 times its saturated rate, by the medians.

## Thumbnails against sharp and nginx

`bench peers --rows unshaped --warm-up 90 --measure 10`, in the same lab. One cluster takes three turns with sharp. These are saturated rates, with CPU ms for a call in brackets. No output was wrong.

| Photos | Driftwood | sharp | Ratios |
|---|---|---|---|
| Phones | 113.5 (70), 109.6 (70), 111.1 (70) | 25.0 (309), 25.4 (309), 24.0 (318) | 4.5, 4.3, 4.6 |
| Real | 147.9 (53), 131.3 (59), 150.0 (53) | 28.6 (269), 27.4 (275), 26.8 (282) | 5.2, 4.8, 5.6 |
| Reference, while the host took up to 2.9 of the 8 cores | 213.4 (36), 157.4 (37), 83.5 (51) | 94.6 (86), 78.9 (97), 99.5 (83) | 2.3, 2.0, **0.84** |
| Reference again, in a second sitting that the host left alone | 310.6 (26), 291.4 (28), 330.6 (24) | 107.5 (75), 99.0 (82), 107.8 (75) | 2.9, 2.9, 3.1 |

The second sitting had a fresh machine of the same kind, and ran two labs with intermediates beside this one.

## With intermediates

`bench media --mix phones --rows once --warm-up 90 --measure 10 --probes 3 --probe 4` was given 340 s. That was a wrong guess: **all three runs were cut off,** before the check that no calls shared work. The second sitting ran it twice more, side by side and to the end. No output was wrong.

| Round | Saturated | CPU ms, guest ms, compilers' % | Probes | Confirmed |
|---|---|---|---|---|
| 1 | 135.8 | 59.7, 35.9, 13.6 | 109, 122, 129, 135, (142) | No |
| 2 | 117.5 | 68.4, 40.9, 13.6 | 94, 106, 112, 117, 123, 129, (136) | No |
| 3, while the host took up to 2 cores | 51.3 | 111.1, 64.6, 16.6 | 41 to 59, all of which held | 59.7 |
| Second sitting, first lab | 99.8 | 80.3, 48.6, 14.8 | 80 to 115, all of which held | **114.9** |
| Its second lab | 108.0 | 73.9, 44.4, 14.5 | 86 to 125, all of which held | **117.5**, after 93.4% at 124.7 |

That is 14.4 and 14.7 a core, or about 1.95 times the previous build's goodput without intermediates, where the aim is 2. The two were not timed in turn.
In this row 3% of calls are their photo's first, and the compilers were still busy. A first read cost 1.21 and 1.18 times a direct one.

## Not measured

- The reference lab itself, with twelve nodes, thin uplinks and capped memory, and any rate for longer than 15 s. Neither fitted into the hour.
- A peer for whole mixes. The peer's service makes only thumbnails, and has no search for goodput.
- The other rows that the manual gave. They are of earlier builds, and stay in [2150](2150-overload-on-a-quiet-machine.md), [2151](2151-peers-and-codecs-on-a-quiet-machine.md), [2152](2152-goodput-against-the-release.md),
  [3902](3902-parked-calls-outgrew-a-nodes-memory.md), [3903](3903-where-the-flood-stands.md), [1941](1941-a-job-beside-callers.md) and [1862](1862-small-gets.md).
