# The runs that the manual gave

> Decision, [testing](areas/testing.md).

The manual had a section for each round of runs, so one figure stood in up to five places. It now has one table. These are its earlier runs, as they were written.

## Last measured

    ./driftwood bench media --short --warm-up 75 --probes 3 --probe 6 --measure 12 --rows guest,outside,quiet,goodput

These runs are at dcb899e7, in the reference lab with 100 objects, on one virtual machine of 32 cores (AMD EPYC). The nodes were still speeding up, and each
figure is from 12 s with a warm page cache. Figures in bold miss their aim. All 206,748 outputs were right, and no call failed.

| | Aim | Seed 7101 | Seed 7102 | Seed 7103 | Seed 7101, `--plain-keys` |
|---|---|---|---|---|---|
| Goodput, a second | | 280 | 284 | 320 | 268 |
| Over the native limit | 72% in the worst | 79.9% | **55.9%** | **69.7%** | **67.4%** |
| The native limit, a second | | 350 | 509 | 459 | 398 |
| Saturated, a second | | 248 | 339 | 289 | 277 |
| CPU outside guest code | 20% | **30.1%** | **28.2%** | **29.4%** | **31.1%** |
| The same, in ms a call | | 29.9 | 20.3 | 24.4 | 27.4 |
| Median wait over guest CPU, at low load | 1.2 | **1.33** | **1.30** | **1.32** | **1.45** |
| A sheet of six over a thumbnail, at low load | 2 | **2.77** | **2.27** | **2.52** | **2.61** |

The ratio of goodput is noisy. One seed's native limit was 350 and then 398, so the 79.9% owes something to a slow yardstick. With seed 7102 the search ended
at 84% of the saturated rate, and we did not find out why. The commit before [the last changes](125-what-is-left-outside-a-function.md), f8374826, gave 233 a second,
66.2%, 32.0% and 1.33 with seed 7101, in one run during which the host held the machine back.

### For five minutes, from disk

With `sustained` added to the rows of seed 7102, the lab held **244 calls a second for five minutes, which is 48% of the native limit.** In its worst minute 100.0% were on time,
the p99 was 406 ms, and nothing was refused. The nodes read 4.1 MiB a call from the one disk that they share, or 1 GiB a second. Saturated, they did 273 a second from disk.
The first rate that was tried held, so the true figure lies between the two. This was run once.

### On nodes of 8 cores

Four storage nodes had a virtual machine of 8 cores each, started by `scripts/fleet.py` with `reuse=off`, and a fifth ran `bench media --url` for 20 s after 75 s of warming up. The
CPU is from `/proc` on each machine. Each column is one run, and the second followed the first on the same cluster.

| | Aim | Routed ids | Plain keys |
|---|---|---|---|
| Saturated, a second, and the native limit | | 472 of 666 | 422 of 631 |
| CPU outside guest code, of all that the machines used | 14% | **23.5%**, 15.2 ms a call | **26.8%**, 18.6 ms a call |
| The same, of what the nodes' processes used | | **18.2%** | **21.0%** |
| Median wait over guest CPU, at low load | 1.2 | **1.71** | **1.97** |
| A sheet of six over a thumbnail, at low load | 2 | 1.62 | 1.51 |

The machines' network was a tunnel, which takes some of their CPU and probably explains the longer waits. Those flatter the last row. And with four nodes three
quarters of the calls arrive at a holder, so a larger cluster would ship more. The JVMs were still speeding up.

## When one entry was new

    ./driftwood bench media --short --warm-up 75 --probes 3 --probe 6 --measure 12 --rows guest,outside,quiet,goodput

These runs had the reference lab at 250 Mbit/s and 100 objects, on quiet virtual machines of 32 cores (AMD EPYC). The nodes were
still speeding up, the page cache was warm, and each figure is from a run of 12 s.
Figures in bold miss their aim. No output was wrong.

| | Aim | Three runs at 4627fb4 | One at a06022f | `--plain-keys`, one at 6523866 | `--mix phones`, seeds 5 and 6 |
|---|---|---|---|---|---|
| Goodput, a second | | 311, 331, 314 | 316 | 305 | 49.1, 57.8 |
| Over the native limit | 72% | **70.3%, 70.1%, 66.9%** | 73.8% | **64.7%** | **49.8%, 50.8%** |
| The native limit, a second | | | 428 | 472 | 98.5, 113.9 |
| Saturated, a second | | | 298 | 290 | 63.4, 69.9 |
| CPU outside guest code | 20% | **24.7%, 27.3%, 25.9%** | **28.6%** | **30.3%** | 16.4%, 17.1% |
| The same, in ms a call | | 18.8, 19.5, 19.3 | 22.9 | 24.5 | 60.0, 56.6 |
| Median wait over guest CPU, at low load | 1.2 | **1.31, 1.33, 1.29** | **1.39** | **1.52** | Not run |
| A thumbnail's guest CPU over native | 1.35 | | 0.92 | 0.94 | 1.19, 1.23 |

The aim for goodput is for the worst of three runs, so the one run above 72% does not meet it. The aims were set for the reference mix.

The last three columns are from one machine, with seed 5 at 6523866 and seed 6 at a06022f. Those four runs checked 84,263 outputs.
Nothing failed, and nothing was refused in the runs that gave the goodput. The other runs, some of which overload the cluster on purpose, had
3,493 refusals. The run with plain keys had another seed than the one beside it, and their native limits differ by a tenth, so the
nine points between them overstate what routed ids gain: the rates differ by 4%.

A call in the mix of phones costs about four times the CPU, natively too. That is why the share outside guest code is smaller, though
the milliseconds are more than twice as many. Its goodput is only 77% and 83% of its saturated throughput. The journal has
[what one entry gained](80-one-entry-for-the-common-call.md#what-it-gained), and
[this mix against sharp](49-the-peer.md#the-mix-of-phones).

## Measured earlier

These runs are from before routed ids and forks, and are shown with the aims of that time. The rows `first` and `kill` are not among
the runs above.

    ./driftwood bench media --short --unshaped --objects 60 --warm-up 60 --probes 3 --probe 6 --measure 12 --rows guest,outside,quiet,goodput
    ./driftwood bench media --objects 100 --warm-up 60 --probes 3 --probe 6 --measure 12 --rows goodput,first,kill

The first three times, and the second once, at 3d67600 on a quiet virtual machine (AMD EPYC). The nodes were still speeding up.
All 106,714 outputs were right, and nothing was refused or failed. Figures in bold miss their aim. They are from before
[the compiler was stopped from removing locks](63-the-compiler-removed-a-lock.md), whose cost has not been measured.

| Unshaped | Aim | Three runs |
|---|---|---|
| A thumbnail's guest CPU over native | 1.35 | 0.89, 1.08, 0.96 |
| CPU outside guest code | 10% | **32%, 36%, 35%**: 29 to 35 of 91 to 100 ms a call |
| Goodput over the native limit | 55% | 56%, 58%, 66%: 217, 276 and 263 a second, with 261, 252 and 240 saturated |
| Median wait over guest CPU, at low load | 1.15 | **1.48, 1.52, 1.45** |

| At 250 Mbit/s | Aim | One run |
|---|---|---|
| Goodput over the native limit | 55% | 59%: 275 a second, with 266 saturated |
| A first call over a warm one, once the function is compiled | 3 | 1.56 at the median, and 2.8 at worst |
| The same straight after deploying, on the JVM engine | 3 | **3.75** at the median, and 6.9 at worst |
| A storage node is killed at 220 a second | None fails, 99% within 3 s, then on time | None failed, 99.96% within 3 s and the longest 3.1 s, then 99.77% on time |

Goodput can exceed the saturated figure, which is measured earlier, on colder nodes. Its margin is thin: the native limit
varied from 385 to 475 a second between runs, and ratios under 1 suggest [a slow yardstick](30-the-baseline.md#for-the-release).
An earlier commit gave 48% with 200 objects, when the search still stopped below the saturated figure.

Outside a cluster, [guest CPU over native](60-a-loop-is-checked-before-it-starts.md) is 1.03 for a thumbnail, 1.02 for a
sheet, 1.14 for a preview of a keyframe, and 0.82 and 1.11 for Opus and MP3. A preview far from a keyframe took 2.1, and
[has become cheaper since](90-loops-that-stand-in-for-assembly.md#the-result).

The cores are 96% to 100% busy at saturation, so what is missing is CPU for each call. The journal says
[where it goes](61-where-a-media-calls-time-goes.md), and has [the comparison with sharp](49-the-peer.md).

## `bench codecs`

These are from one run of five rounds on a busy AMD EPYC (Zen 5), with sharp 0.35, vips 8.18 and FFmpeg 8.1. Ignore differences under a fifth.

| Guest CPU in ms | Ours | 9bf91d57's modules | The best peer |
|---|---|---|---|
| The mean call of the reference mix, and of the mix of phones | 31, 73 | 43, 205 | |
| JPEG at 160, 320, 640, 1,024 and 2,048 pixels | 16, 13, 17, 24, 37 | 21, 21, 31, 32, 62 | 58, 63, 71, 82, 118 |
| HEIC, the same | 117, 145, 124, 136, 147 | 495, 516, 525, 569, 649 | 760 to 846 |
| H.264 and HEVC previews, the mean of five times | 165, 168 | 206, 247 | 200, 237 |
| Ten seconds of AAC to Opus and to MP3 | 83, 116 | 109, 130 | 106, 151 |
| A sheet of six JPEGs | 80 | 115 | 397 |
| **PNG** at 320 and 2,048 pixels | 143, 165 | 150, 218 | **96, 115** |
| **WebP**, the same | 199, 214 | 210, 322 | **149, 189** |

These are from another run with `--rounds 3` on a busy AMD EPYC (Zen 5). The native build has FFmpeg's assembly.

| Job | CPU ms | The native build | vips or ffmpeg |
|---|---|---|---|
| A 12 MP HEIC of 2.7 MB, at 160 to 2,048 pixels | 117 to 128 | 109 to 146 | 774 to 883 |
| A preview of 1080p H.264, mean of five times | 169 | 147 | 226 |
| The same of HEVC | 153 | 155 | 235 |
| VP9, 0.7 s from a keyframe | 232 | 179 | 198 |

## `bench pictures`

These are from one run before the vector kernels, on a busy host, with the four 12 MP phone photographs of Debian's `forensics-samples-files`, five
wallpapers of 4 to 20 MP, of which two are progressive.

| Pixels | 320 | 640 | 1,024 | 2,048 |
|---|---|---|---|---|
| sharp's CPU over ours: the aim | 2.5 | 1.2 | 1.2 | 1.0 |
| The four phone photographs | 2.4 to 3.2 | 2.0 to 2.6 | 1.4 to 2.0 | 1.5 to 1.7 |
| All nine, geometric mean | 3.9 | 2.7 | 2.1 | 1.6 |
| All nine, at worst | 2.4 | 1.9 | 1.4 | 1.1 |
| PSNR beside sharp's in dB, mean | +0.25 | +0.36 | +0.13 | 0.00 |
| The same, at worst | 0.00 | -0.56 | -0.23 | -0.17 |

The largest step was 1.24 to 1.43 for the phone photographs, against an aim of 1.5. **It misses for one small wallpaper, at
1.6, and for the two progressive ones, at 3.2 and 6.4.** Theirs [follows from the format](86-a-jpeg-is-decoded-at-any-number-of-eighths.md#what-it-costs-and-what-is-left).

A shorter run on a quiet machine (AMD EPYC, at 6523866, with `--rounds 3 --sides 320,1024`) agreed. For the four phone photographs it gave
2.6 to 3.6 at 320 pixels and 1.4 to 2.6 at 1,024, with PSNR within 0.1 dB of sharp's and steps of 1.22 to 1.37.

Without arguments it generates a grainy 12 MP photograph. That gave 2.4, 2.3, 2.3 and 1.7 against sharp, with a step of 1.38.
