# Sound was joined across a hole, and cut frames passed for an ending

> Bug, [media](areas/media.md).

## How it showed

An Ogg of 5 s that lacked one page gave 4 s, joined. With 8 KiB of zeros in an MP3 or ADTS file, an excerpt from after the hole succeeded, although
those formats count their time in frames. ADTS, and MP3 that does not say its length, also succeeded when cut within a frame.

## Cause

These demuxers search for the next page or frame without a word, and FFmpeg ignores the numbers of Ogg's pages. We forgave any last packet that could not be decoded.

## Fix

`continuity.c` follows the headers behind the demuxer. An Ogg track's pages must be numbered in a row, but for the jump after the headers that a recorded broadcast has.
Between frames there may be only tags. The last frame must be whole, and must not run into a tail of zeros.

A file that is cut exactly between two frames or pages still succeeds, with all the sound that it has. Its bytes are those of a shorter recording:
ADTS has no mark for its end, and RFC 7845, section 3, tells readers of Ogg to expect streams without one.

## Test

`TranscodeTest`: `anOggThatLacksAPageFailsUnlessItIsABroadcastThatWasJoinedLate`, `framesThatAreCutOrEndInZerosFailThoughNothingSaysHowManyThereWere` and
`aHoleAmongFramesFails`. They are the first reproductions, and each case fails without the fix. The native build's results were compared, before and after, on 53 files:
nine rates, layer 2, tags between joined files, chains, several tracks, long headers, and streams that begin within a frame. Only one was a real recording. One result
changed, of a whole MP3 with 50 KB of zeros after it, so zeros now count only if the last frame ends in one.

## Cost

A recorded stream that stops within a frame is now refused if the excerpt reaches that frame. So is an MP3 whose last frame ends in a zero and has over 2 KiB of
zeros after it, unless its header gives its length. A shorter tail of zeros [took a second fix](463-an-mp3-passed-with-a-tail-of-zeros.md). By reading, the part of the file that is gone through may be read twice.

## What was tried against it

A second reader cut, zeroed, holed and spliced Ogg, FLAC and ADTS files 288 times. Each either failed or gave the bytes that the whole file gives. Of 680 real clips and
recordings, ten that succeeded before this fix are refused: nine MP3s that were cut short, and an Ogg that lacks a page.
