# Opus in WebM ended late, and `probe` called mono MP3 in an MP4 stereo

> Bug, [media](areas/media.md).

## How it showed

We compared 680 real clips and recordings with `ffmpeg` and `ffprobe`, and looked at every difference.

| Difference | Files | Which side is right |
|---|---|---|
| An excerpt of Opus in WebM is 7 ms longer | 5 | FFmpeg's |
| `probe` says stereo of MP3 in an MP4 | 3 | FFmpeg's |
| The first frame differs | 3 | Ours. They are HDR, which `ffmpeg` does not tone-map |
| An excerpt differs otherwise | 3 | One MP3 has a senseless tag. Of another we give the length that its tag declares, and FFmpeg 4 ms more. One is loud noise that MP3 cannot hold, and matches once FFmpeg's is encoded too |
| We refuse a recording of which `ffmpeg` says nothing | 18 | Ours, by the documents: 4 are at 1,000 Hz, 13 are cut short, and one lacks a page |
| `probe` gives HE-AAC's rate and channels halved | 1 | FFmpeg's, but only decoding shows it, and the documents say so |
| `probe` gives other channels or another size | 5 | Neither: two are encrypted, two are garbled, and one changes from mono to stereo |
| `probe` leaves out what the header lacks | 4 | Both |
| `probe` gives another length | 9 | Ours is the longest track's, where FFmpeg gives the whole file's, or is an estimate for bare frames, or is measured where FFmpeg's is negative |
| `probe` refuses a file | 8 | Six WebM files are garbled or have no frames. One Ogg changes its tracks, of which FFmpeg complains, and one MP3 is a few frames amid garbage |

## Cause

The demuxer counts Opus's padding at the rate in the header, which may be that of the original. MP4's header says stereo of any MP3.

## Fix

The track's rate is set to 48 kHz before a packet is read. `probe` looks at the first frame of the MP3.

## Test

`TranscodeTest.opusInWebmEndsWithoutItsPaddingWhateverTheRateOfItsOriginal` and `ProbeTest.anMp3InAnMp4HasItsOwnNumberOfChannels`, which fail with the old modules.

## Cost

One more read when `probe` meets MP3 in an MP4.

## What was tried against it

A second reader compared Opus in WebM with `ffmpeg`, with frames of 2.5 and 20 ms and written to a pipe. Each had its length. After a seek it may be off by a millisecond, which is the unit of its times. The change to `probe` was only read.
