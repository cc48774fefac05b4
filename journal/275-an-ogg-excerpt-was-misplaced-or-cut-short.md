# An excerpt of Ogg FLAC started early, and a cut-off Ogg succeeded

> Bug, [media](areas/media.md).

## How it showed

Near the end of an Ogg FLAC, an excerpt started up to a second early. A quarter of an Ogg Opus gave a quarter of its sound, and no failure.

## Cause

Only the ends of its pages have times. After a seek FFmpeg fills in the others from a guess, which we trusted. Its demuxer takes half a page for the end of the stream.

## Fix

FFmpeg no longer fills in times for Ogg FLAC, and we count from the end of a page. When the sound ends, the file's last whole page must be marked as the last, or end
where the file does. We first required the mark, and four real files that had come out right were refused.

## Test

`TranscodeTest.anExcerptOfAnOggFlacStartsAtTheRightSample` and `anOggThatStopsWithinAPageFailsAndOneThatStopsAfterAPageDoesNot`, which fail with the old modules. The first reproduction now passes.

## Cost

A seek in Ogg FLAC decodes a page or two more. A file that is cut exactly between two pages passes for a recording that was stopped.

## What was tried against it

A second reader took a page out of the middle, and [the sound was joined across the gap](355-sound-was-joined-across-a-hole.md).

A third reader cut, zeroed, holed and spliced Vorbis, Opus and FLAC in Ogg, and Vorbis beside video, 192 times. Each either failed or gave the bytes that the whole file gives.
