# A piece with intra refresh had "no keyframe"

> Bug, [media](areas/media.md).

**Found by** an outside test of the media functions. A piece cut from H.264 with periodic intra refresh was `bad_media`, though FFmpeg decodes most of it.

**Cause.** We distrust a container that calls a predicted frame a keyframe. After its first frame, such a recording has no other kind.

**Fix.** A recovery point that comes before any keyframe stands in for one. Its message says after how many reference frames the picture is whole, and frames before that are hidden.
Time counts from the recovery point. An earlier time than the first whole frame's gives that frame, and the result's `at_ms` says so.
An MP4 or a segment that would end before that frame fails.

**Not done.** Seeking to later recovery points would make late frames cheaper. But H.264 lets the result be only close to the true picture, and those frames are exact today.
So a late frame of a long recording still costs all before it.

**Test.** `ClipBeginningsTest.aPieceWithIntraRefreshIsShownOnceItsPictureIsWhole` compares with FFmpeg's frames of the uncut recording.
