# A clip that was trimmed into fragments began before its cut

> Bug, [media](areas/media.md).

## How it showed

A clip made by `ffmpeg -ss 1.4 -c copy -movflags frag_keyframe+delay_moov` has an edit that begins at 1.4 s. We began 0.4 s sooner, at the keyframe, as FFmpeg 5.1 does.

## Cause

In fragments, the demuxer does not hide what comes before an edit. It only gives it negative times.

## Fix

Those frames are hidden, and that sound is skipped. Up to 4,096 samples are an encoder's delay, and are still played, so that ordinary files stay in step with `ffmpeg`.

## Test

`aClipThatWasTrimmedIntoFragmentsBeginsAtTheCut`, in `EditedClipsTest` and in `TranscodeTest`, which fail with the old modules. No preview of a real clip changed.

## Cost

None that we saw.

## What was tried against it

A second reader trimmed four codecs into fragments. A cut within 4,096 samples of the first packet is taken for a delay, as said above, so three began 7 to 20 ms early. Vorbis began 1 ms late.
