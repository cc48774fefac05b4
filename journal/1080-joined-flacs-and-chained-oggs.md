# Joined FLACs gave the wrong sound, and a chained Ogg the wrong length (mended but for a rare case)

> Bug, [media](areas/media.md).

## How it showed

A tester of clients and media found both. [Entry 663](663-recordings-that-were-joined-were-misread.md) left them open.

## Cause

FLAC's demuxer searches by the numbers of frames, which begin again in the second file. So do the times of Ogg streams that share a serial number. And Ogg's demuxer takes its length from the last page of one stream.

## Fix

Before a seek in a FLAC or an Ogg, and in `probe` of an Ogg, samples of 64 KiB are read, which lie closest near both ends. The numbers of their frames or pages must rise.
FLAC's last frame must also end where its header says, and Ogg's pages must be of a stream that the file begins with.

A file that fails this is read until a second header, and the search stops there. `probe` reads such an Ogg whole, adds up its streams' lengths, and marks the sum as an estimate. Nothing is refused.

**Left open, and mostly mended by [entry 1241](1241-a-join-in-silence-passed-unnoticed.md):** a join in long silence, whose few bytes lie between two samples, if the FLACs are equally long or the Ogg streams have one serial number. Only reading every file whole would show that,
and a recording of some hours that gives its excerpt today might then run out of time.

## Test

In `TranscodeTest`, the three tests of entry 663 now pass. They and the eight cases of `andSoItDoesIfTheyAreTooLongToBeReadWhole` and `aChainsLengthIsAnEstimateAndThatOfOneStreamIsNot` failed with the old modules.
A first try with samples of 16 KiB failed one of them, since a page of Ogg FLAC is longer. `andEvenIfTheNumbersOfTheirFramesSeemToBeInOrder` was expected to fail.

## Cost

About twenty more reads of 64 KiB for a file of 30 MB. A FLAC that was cut short, or does not state its length, is read whole before a seek.

## What was tried against it

A tester compared sixteen plain FLAC and Ogg files before and after, with tags, cover art, video and unusual frames and pages. Their lengths and excerpts were the same. An excerpt of a FLAC of 1 GB that states no length took 0.7 s, where it had taken 0.1 s. Chains had the wrong sound near their join, which [entry 1111](1111-a-seek-near-a-chains-join-gave-the-wrong-sound.md) mends.
