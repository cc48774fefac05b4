# `convert` keeps its parts in objects, under a root that only cleans up

> Decision, [media](areas/media.md).

## The problem

`preview` makes about 12 s of 720p within one invocation, so no MP4 of a whole clip could be had. A workflow can encode parts side by
side, but they must wait somewhere, join without a seam, and be gone whatever the end.

## Where the parts wait

| Option | For | Against |
|---|---|---|
| Renditions of the source | Nothing to remove, and no replication | With `intermediates` off, each opener computes its own. They sit on one holder, so after its crash the joining step would encode the whole clip within its 22 s. They displace visitors' renditions. Not built |
| The children's results | Nothing to remove | A call's results may have 256 KiB, and one part of 2 s has 500 to 900 KB. Not built |
| A hidden folder that the platform deletes | Covers a revoked key too, and fires no trigger | A new kind of object in the store. Not built, and the best next step |
| **Objects beside the output** | Replicated, and need nothing new | Triggers and versioning see them, so `parts` can name another bucket |

The root reads no media: planning, encoding and joining are children of the same module. So a trap or `cpu_limit` in any of them reaches
the root as a result, and after a cancel the root gets its last step once no child runs. The parts stay only if the root itself cannot
run, as when its key is revoked.

## Joining

- The cuts, the frames and the overlapping AAC packets are those of `stream`. In a 12 s sweep, the worst 5 ms had 11.3 dB at the same
  place, far from the seam, as in `preview`'s MP4 of one piece. That dip is the encoder's, and had first looked like a click.
- OpenH264 chooses its level from each part's frame rate, and an MP4 has one set of parameters. So parts get a fixed level, and the size
  of the clip's first frame.
- With `lufs`, one gain comes from the whole clip. Each part lets the limiter hear the 3 s before it, so that neighbours agree. FFmpeg
  measured -16.0 LUFS for four clips of 5 to 12 s: turned, HEVC in HLG, of variable rate, and a browser's WebM.
- One step writes the file, so nobody sees half of it. That caps it at 256 MiB. Appending over several steps would lift the cap, but
  would leave a truncated output after a failure, since the store cannot rename by reference.

## Segments ahead

A rendition that a function opened had another id than its URL's: depth 1, and no ETag of the source. Depth only prevents a deadlock
among renditions, and nothing waits for a plain call. So what a plain call opens by name now has depth 0 and the ETag, for one more
look-up. `DW_SELF` keeps depth 1, so that calls and URLs still share a photo's master.
`contact_sheet` opens masters by the name `thumbnail`, and so made a second one of each photo, which the whole suite caught. What a task opens now keeps depth 1 too.

## The switches

`workflow start --watch`, `--foreground` and a trigger's `--workflow` are off by default. None was measured.

## Two minutes of 1080p to 720p

The target is half of FFmpeg's time on 8 cores, on 24 cores, for 1.3 times its CPU. **The CPU is missed, and the time was not measured:**
there were two cores, on a machine with a load of 115 to 200. The clip is a panning texture with an inset, in H.264 at 12 Mbit/s with AAC.
Three storage nodes shared the two cores. FFmpeg 9.0.2 had one thread, `libopenh264`, and the same profile, quantizers, bit rate, keyframes
and AAC coder. Its file has 30.7 MB, and `convert`'s 31.4. The runs are from before the resizer had weights of one byte.

| CPU seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| FFmpeg | 92.9 | | 92.2 |
| All three nodes | 158.9 | 161.4, under `perf` | 175.0, just restarted and beside FFmpeg |
| Of that, the functions | 137.2 | 141.3 | 135.8 |
| The nodes over FFmpeg | 1.71 | 1.74 | 1.90 |
| Seconds on the clock | 81.8 | 82.4 | 121.6 |

In the first two runs both cores were busy for 97% of the time, and each node did a third. In the profile, 85% is the functions' compiled
code, 4% the C library, 9% the JVM and 2% the kernel. So a platform that cost nothing would still be at 1.5. The same C takes 1.45 to 1.6 s
for a part natively, or 87 to 96 s for the clip, which is FFmpeg's figure. The gap is therefore the sandbox: 128-bit vectors where
OpenH264 has AVX2, and checks of bounds. Natively 38% is the encoder, and most of the rest is decoding and resizing.

By arithmetic, 60 parts of 2.3 s on 24 cores take three rounds, or 7 s before planning and joining. FFmpeg needs at least 11.6 s on 8 cores.

Each part also decodes the keyframe after it, and drops it. Stopping before it (682f5c8c) gave 1.44, 1.46 and 1.32 s against 1.48, 1.45 and
1.48, which is within the noise, so it was reverted.

Joining 280 parts into 142 MB took 3.6 s, and 0.44 s of CPU. With 500 parts and 253 MB it failed as `memory_limit`: it needed 1,224 MiB,
and a default node has 792 for one call.

### On 24 cores

Later, on the same machine when it was idle: three nodes of 8 cores, and FFmpeg 9.0.2 on 8 cores with its default threads, in turn. The clip was another two minutes of a panning texture at 12 Mbit/s, and FFmpeg had the same encoder settings.
Its file has 34.8 MB, and `convert`'s 30.4.

| | Run 1 | Run 2 | Run 3 | Over FFmpeg | Aim |
|---|---|---|---|---|---|
| Seconds: `convert`, and FFmpeg | 10.9, 40.4 | 9.7, 36.3 | 12.5, 37.3 | 0.27 to 0.34 | 0.5 |
| CPU seconds | 190, 109 | 181, 101 | 179, 103 | **1.74 to 1.78** | 1.3 |

FFmpeg kept under three of its eight cores busy.

## Under faults

`chaos --traffic workflows` has every step of a tree of seven members append its name to one log, and STEP_ONCE checks that log for
repeats, gaps, order and lines after the end. With seed 831872, 11 faults (two of them kills of all nodes) and four nodes on two crowded
cores, 84 workflows succeeded, 20 were cancelled, and all passed. Another 165 were never accepted within 30 s, and had written nothing.
That run broke EXPLICIT four times and PROGRESS twice, in plain calls, and found that the check of replicas lacked the workflows' machine.
