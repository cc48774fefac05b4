# A whole MP4 whose sound begins late was called truncated

> Bug, [media](areas/media.md).

## How it showed

A tester of clients made a fragmented MP4 with FFmpeg's `global_sidx`, whose sound begins after its first fragment. `preview` failed with `bad_media` at 39 of 40 times, and so did an excerpt of its sound.

## Cause

The sound's list of fragments leaves out the first one, and does not say so. So every place in it is wrong, and the demuxer follows it in a seek.

## Fix

Before a seek, we check that each list's last fragment begins with a box that a fragment has. If one does not, the clip is read from its start.

## Test

`InterruptedClipsTest.aWholeClipWhoseSoundBeginsAfterItsFirstFragmentIsNotRefused` failed with the old modules.

## Cost

One more read for each seek in a clip with such lists. A clip whose list is false is read up to the excerpt, and `transcode` decodes its sound that far.

## What was tried against it

Another tester ran eight fragmented clips on a cluster. Five gave the right frames and sound. The other three have `global_sidx` without `default_base_moof`: FFmpeg cannot read them either, and they were refused before too.
Lists that are too short for their fields did no harm. A forged clip with 20,000 lists before its first fragment used to pass, and now ends with `effect_limit` within 5 s.
