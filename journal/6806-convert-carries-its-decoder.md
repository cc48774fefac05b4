# `convert` carries its decoder

> Bug, [media](areas/media.md).

An outside test of the media functions found that `convert` refused six minutes of a screen recording with one keyframe.

**Cause.** Each part decoded from its keyframe, so the work grew with the square, and soon passed the limits of one step.

**Fix.** A part that is over 600 frames from its keyframe says so and stops. Each run of such parts goes to one child, which checkpoints after each part with its decoder alive. Its excerpt moves on through the clip (`timeline_move_on`), so frames are chosen by the same code.

| Option | Why not |
|---|---|
| Find the runs in the plan | Only a plain MP4 lists its keyframes, and browsers record WebM |
| Run a part in turn only once it has failed | Each would first burn its 10 s |
| A lossless copy with more keyframes | Making it needs the same decoder, and gigabytes |

**Tests.** `FewKeyframesTest`.

**Cost.** Such parts are not encoded side by side, and each saves the decoder's frames. Other clips run as before.

**Still open.** A checkpoint saves 32 MiB. If the decoder is larger, its parts are decoded from their keyframe, as before.
