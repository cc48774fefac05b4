# An outside test of the clip decoders

> Decision, [media](areas/media.md).

## The problem

Entry 3741 put decoders of our own before FFmpeg's, ended reading earlier, and changed Opus's kernels. Somebody who wrote none of it
looked for a wrong frame, a crash, or a clip that 30149166 took and that is now refused.

## What was tried

Each row compares the new function's output with 30149166's, natively unless it says otherwise.

| Inputs | Result |
|---|---|
| Over 400 clips of random x264 and x265 options, sizes, colours, rates, containers, edits and cuts, with 5 or 6 previews of each | Alike, but for the three differences below |
| Colours or an aspect in the container that disagree with the stream's | Alike |
| Over 30 clips that were joined, or whose index hides their B-frames | Alike |
| Over 240 flipped bits and zeroed runs | No crash, and no wrong frame that the old did not give too. Both miss about a fifth |
| 14 contact sheets of four HEICs, at two sizes | The same bytes |
| 607 previews in the sandbox, on the native engine | As above, and **one `memory_limit`** |
| 7 sounds at 5 rates of Opus, and as MP3, in the sandbox | The same bytes, or the same length and from 0.01 dB worse to 0.26 dB better |

Three differences are no faults:

- Some cut-off MP4s without B-frames now give frames from before the cut. In one such clip all 17 were the whole file's.
- An MP4 made from HEVC whose pictures are marked as fields keeps all their rows. FFmpeg marks those frames as interlaced, so every second row was dropped.
- Where QP and the chroma offset add up to over 57, FFmpeg deblocks chroma a little differently. libde265 gives our bytes.

## The fault

At the fixed stride, a frame of 10 bits and over 2,048 pixels of width has its rows to itself. One of 2160 x 3840 takes 48 MB, where FFmpeg's takes 25.
With 11 references the call failed as `memory_limit`. With 6 it took 382 MB, and had taken 275.

| Option | Verdict |
|---|---|
| Decline when an allocation fails | The sandbox ends a call at its limit, and the resizer and encoder need room afterwards |
| Count the frames while planning | It would save the few frames that are decoded twice, with a second copy of the rule for freeing them |
| **Decline once the frames would pass 256 MiB** | Chosen. That is 5 such frames, 9 of 3840 x 2160, or 18 of those in 8 bits |

A function whose memory limit is set well below 512 MiB can still fail where FFmpeg's decoder would fit.

## What was not tried

Only x264 and x265 wrote these clips. Tiles, changed lists and the other tools that entry 3741 names as unchecked were only read.
