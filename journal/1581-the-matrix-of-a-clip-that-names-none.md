# Which matrix does a clip get that names none?

> Decision, [media](areas/media.md).

It got BT.601, as in FFmpeg. An untagged 1080p clip of (32, 192, 64) gave a poster of (45, 218, 68), and then played in the right green.

The standards do not settle it, so clips of that colour were coded with BT.709 and shown in Chromium 156:

| Untagged clip | Chromium assumes |
|---|---|
| H.264 at 1920 x 1080, 1280 x 720 or 480 x 854, in MP4 or (at 720) Matroska | BT.709 |
| H.264 at 1280 x 544 or 640 x 360 | BT.601 |
| H.264 that names only primaries and a curve, of the other standard | What its height says |
| VP8 at 1280 x 720, and at 640 x 360 if the container says BT.709 | BT.709 |
| VP9 and AV1, at either size | BT.601 |

I had guessed that the width counts too, and that named primaries decide. Neither is so.

**The rule is BT.709 from 720 lines up, for every codec.** It departs from Chromium for VP9 and AV1. An untagged HD clip in those has nearly always been
converted from an HD source without a change of matrix, and one rule is easier to state. HDR and BT.2020 primaries get BT.2020's matrix.
FFmpeg's VP8 decoder reports BT.601 although the format has no such field, so there the container's tag now counts.

ICtCp and the constant-luminance matrices exist only for deep video. In a clip of 8 bits such a tag is treated as absent, where it was refused.
The benchmarks' clips name BT.709, so their outputs are the same bytes as before.
