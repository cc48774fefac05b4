# A halved HEIC of a camera's quality skips the loop filters

> Decision, [media](areas/media.md).

Our decoder has no loop filters (journal 1641), and those were skipped only where a picture shrinks threefold. A phone's 4,032
pixels to 2,048 is a scale of 0.51, so the dearest common size would have stayed with FFmpeg.

Each row is a JPEG at about that scale, judged against the PNG that 9bf91d57 makes with the filters.

| Source | PSNR, dB | SSIM | Bytes |
|---|---|---|---|
| The benchmark's | -0.00 | -0.0001 | +0.03% |
| Three iPhones' | -0.00 to -0.03 | -0.0002 at most | +0.1% at most |
| Three other phones' | +0.00 to -0.04 | -0.0003 at most | +0.6% at most |
| `heif-enc -q 50`, `40`, `35` | -0.01, -0.04, -0.07 | -0.0004 at most | +0.1%, +0.4%, +0.5% |

The loss grows with the quantiser, so a rule by size alone would let a coarse file pay. A tile skips the filters at this scale only
if its mean QP is at most 30. `heif-enc -q 25` is past that, and keeps its bytes. The slice's own QP would not do: an iPhone's is
always 15, and its blocks then change it. So a coarse tile whose blocks change their QP is decoded twice, which costs about a quarter more
than FFmpeg alone. Outputs of over 2,048 pixels keep the filters at this scale. So does AV1, which was not measured.
