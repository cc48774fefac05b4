# Two joined MP3s were refused

> Bug, [media](areas/media.md).

## How it showed

`cat a.mp3 b.mp3` was `bad_media` if the second began with an ID3v2 tag. One of Firefox's test files is of that kind.

## Cause

FFmpeg's parser puts a tag that it meets into the next packet, which the decoder refuses, and finds false frames within cover art. We also took the first file's length for that of both.

## Fix

We already walked the frames of MP3 and ADTS behind the demuxer. Now that walk gives the packets (`frames.c`), and the demuxer reads only the header. A tag is passed
over, with the encoder's frame that follows it. As in FFmpeg, the delay and padding at the joint are played.

## Test

`TranscodeTest.joinedMp3sAreReadAcrossTheTagsBetweenThem`, which fails with the old modules. Of 49 pairs, with covers, other rates and ID3v1 tags, 36 were refused, and none is now.
Among 680 real clips and recordings, this changed the bytes of two: that file, and one of 10 ms whose tag declares less sound than none.

## Cost

We read the encoder's padding from its tag ourselves.

## What was tried against it

A second reader put 20 kinds of tag, junk and damage around seven recordings, and found that [frames within a tag were played](532-frames-within-a-tag-were-played.md). A second recording whose beginning is lost passes, as it would alone.
