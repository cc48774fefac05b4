# Recordings that were joined gave a wrong excerpt (partly mended)

> Bug, [media](areas/media.md).

## How it showed

A tester of clients and media joined two recordings of 20 s. An excerpt of a chained Ogg that began after 5 s stopped with the first stream. One of ADTS whose rate changes began up to 8 s off. One of two FLACs came from the second, and `probe` gave a chained Ogg 10 or 20 s.

## Cause

After a seek, Ogg's demuxer drops later streams. We skipped ADTS frames as if all had the first one's rate. FLAC's demuxer searches by sample numbers, which begin again, and Ogg's takes its length from one stream.

## Fix

An Ogg that ends after a seek, and has passed the start of another stream, is decoded again from its start. Each ADTS frame is skipped at its own rate.

**Still open:** the FLACs and `probe`. Only reading the whole file is sure to show such a join, and both promise to read a small part. Comparing the file's last frame or page with its header would show most. That was not tried here. [Entry 1080](1080-joined-flacs-and-chained-oggs.md) does it.

## Test

`TranscodeTest.anExcerptGoesOnIntoTheNextStreamOfAChain` and `adtsWhoseRateChangesIsAsLongWhereverItsExcerptBegins` failed with the old modules. `anExcerptOfFlacsThatWereJoinedComesFromTheFirst` and `aChainOfOggStreamsIsProbedAsLongAsItPlays` are expected to fail.

## Cost

An excerpt that leaves a very long first stream can now run out of CPU time, where it ended early.

## What was tried against it

A tester took 126 excerpts of 18 joined files in the native build. None that was right became wrong. A chain that changes its codec now fails as `bad_media`, where it ended early. On a node, an excerpt left a first stream of 30 minutes of Opus within the limit on CPU time.

**Still open:** Oggs that share a serial number, which the format forbids, are misread as the FLACs are. `soDoesOneOfOggsThatShareASerialNumber` is expected to fail.
