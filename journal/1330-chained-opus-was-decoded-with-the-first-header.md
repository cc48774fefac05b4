# Every Opus stream of a chain was decoded with the first one's header

> Bug, [media](areas/media.md).

## How it showed

A tester of [entry 1241](1241-a-join-in-silence-passed-unnoticed.md) joined a mono stream to one in 5.1. `transcode` succeeded, and gave only the front pair of the second, without the centre. The other order failed as `bad_media`,
and a later stream's gain was ignored. If both had one serial number, all of these had been refused until that entry.

## Cause

The decoder was opened once. It learns the gain, and how channels are coded, only from the header that it is opened with.

## Fix

If a later header differs in those, the decoder is opened again with it. The output keeps the first stream's channels.

## Test

The four cases of `TranscodeTest.andEachWithItsOwnChannels` failed with the old modules. The gain was checked only by hand, on a cluster.

## Cost

What the old decoder still holds at such a join is dropped, but twenty streams of a second each still gave 20,000 ms.

## What was tried against it

A second tester transcoded 14 chains of streams with 1, 2, 6 and 8 channels on a cluster, whole and in excerpts, with one serial number and with several. Each had the right length, and began with the right tone.
