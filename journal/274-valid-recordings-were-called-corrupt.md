# Trimmed, tagged and very short recordings were called corrupt

> Bug, [media](areas/media.md).

## How it showed

An MP3 that `ffmpeg -c copy` had trimmed was "truncated". So were FLAC with a tag at its end, FLAC and ADTS behind a tag of 1.5 MB, some PCM, and an MP3 of 10 ms.

## Cause

We compared an MP3's decoded sound with a length that includes the encoder's delay and padding. The demuxers saw the tags, and took them for damage or gave up
before their end. The recipe lacked those kinds of PCM. FFmpeg needs a few frames to recognise MP3.

## Fix

An MP3's length is compared with its packets. The demuxer sees only what lies between the tags (`tags.c`), and whatever follows all the sound that a FLAC
declares is ignored. Every interleaved kind of PCM is built. An encoder's tag is enough to recognise MP3.

## Test

`TranscodeTest`: `anMp3ThatWasTrimmedOrIsVeryShortIsReadToItsEnd`, `tagsAroundARecordingChangeNothing` and `decodesTheRareKindsOfPcm`, which fail with the old modules.
The first reproduction now passes. No real recording is newly refused. `probe`'s estimates for seven tagged MP3s fell by up to 26 ms.

## Cost

MP3, ADTS and FLAC cost one more small read, at their end.

## What was tried against it

A second reader ran joined and tagged files, which were read, and cut and holed ones, which [succeeded wrongly](355-sound-was-joined-across-a-hole.md). Two joined MP3s that each have an ID3v2 tag and a length [were refused](462-joined-mp3s-were-refused.md), before that fix too.

A third reader ran 49 joined pairs and 680 real clips and recordings, and changed bytes in MP3 and ADTS files thousands of times without a trap.
