# Sound for unusual speakers was called corrupt

> Bug, [media](areas/media.md).

## How it showed

A valid WAV that holds only the two rear or side channels of a mix was "corrupt or truncated". So were six other sets of speakers, of 40.

## Cause

FFmpeg's converter needs a speaker in front, and both of each pair.

## Fix

Any other set is taken for a usual one of as many channels, in which all are heard. Ambisonic Opus failed in the same way, and now says that it is unsupported.

## Test

`TranscodeTest.twoChannelsForAnySpeakersAreHeard`, which fails with the old modules.

## Cost

None that we saw.

## What was tried against it

A second reader read the table of speakers and its bounds, and found nothing.
