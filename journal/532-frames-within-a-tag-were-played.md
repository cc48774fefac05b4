# Frames within a tag were played

> Bug, [media](areas/media.md).

## How it showed

By attacking [the fix for joined MP3s](462-joined-mp3s-were-refused.md). An ID3v2 tag may hold any file. If one that followed a recording held MP3 or ADTS frames, the call was `bad_media`, or
played those frames: a recording of 3,000 ms came out with 3,375.

## Cause

After a tag, the walk looked for the next frames from the tag's second byte on.

## Fix

It passes over as many bytes as the tag says it has. A tag that runs past the end is a truncated file.

## Test

`TranscodeTest.framesWithinATagAreNotPlayed`. The old module refuses such a file, which was seen under Node.js and not with this test. The first reproduction now gives 3,000 ms.
About 4,900 mutated joints gave no trap.

## Cost

None that we saw. The real recordings of the earlier fix were not run again.
