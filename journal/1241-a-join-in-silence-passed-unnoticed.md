# A join in long silence passed unnoticed (mended but for large files)

> Bug, [media](areas/media.md). A join in long silence passed unnoticed (mended but for large files). Its fix is superseded by [1584](1584-a-join-is-searched-for-up-to-the-excerpt.md).

## How it showed

The author of [entry 1080](1080-joined-flacs-and-chained-oggs.md) left it open. A tester of that entry found that an excerpt which reaches the join of two Opus streams with one serial number failed as `bad_media`.

## Cause

Silence takes so few bytes that a join in it can lie between two samples. More samples do not help: if the first file ends in silence and the second begins with it, the numbers on both sides can fit exactly.

And Ogg's demuxer gives the headers of a stream whose serial number it knows to the decoder, as if they were sound.

## Fix

A file whose samples are in order is now also searched for a second header. A FLAC cannot end before the frames that it still owes, and its header says how short they can be. So the search jumps that far, and reads
little of a file without digital silence. An Ogg says nothing of the kind, and is read from its start. The result is kept for later seeks.

Opus's headers are taken out of the sound, and the second stream's delay is dropped.

**Still open:** the search ends after 64 MiB, so such a join can still be missed further on. Without a bound, valid recordings of up to 5 GiB would run out of time wherever their bytes come at under 250 MB/s.
The jump also trusts the first FLAC's header, so if that file was cut short, only the samples see the join.

## Test

In `TranscodeTest`, `andEvenIfTheNumbersOfTheirFramesSeemToBeInOrder`, `orThoseOfTheirPages` and `opusStreamsThatShareASerialNumberArePlayedInTurn` failed with the old modules.
`andHoweverMuchComesBeforeTheJoin` is expected to fail. Three earlier shapes of its files did not show the bug, since a sample or the search found their join.

## Cost

A seek in an Ogg, or in a FLAC that has digital silence, and `probe` of an Ogg now read up to 64 MiB of it, where they read 1 or 2 MiB.

## What was tried against it

Another tester ran three excerpts each of ten valid recordings and seven chains on a cluster. The recordings, among them FLACs with tiny frames, no length or long silence, were right.
Opus streams with other channels or another gain were not: see [entry 1330](1330-chained-opus-was-decoded-with-the-first-header.md). Vorbis after Opus is refused, as before.
Two FLACs with false headers, and two files that end in 70 MiB of the byte that is searched for, were each answered within 4 s.
