# Vorbis or Opus in an MP4 passed with a tail of zeros

> Bug, [media](areas/media.md).

## How it showed

The last quarter of such a clip was overwritten with zeros, as by a copy that was interrupted. `transcode` succeeded, without that part of the sound. AAC, ALAC, MP3 and FLAC were refused, and so was WebM.

## Cause

The index at the start is whole, and those two decoders take zeros for a valid packet.

## Fix

A packet that begins with eight zeros fails the call, if the track's last packet does too. Vorbis at a constant bit rate may begin with such a packet if it is silent.

## Test

`TranscodeTest.anMp4WhoseSoundRunsIntoZerosFails`. The same cases succeeded with the old modules. `butTrueSilenceDoesNot` guards the other side.

## Cost

Of 36 whole clips with silence, two are now refused: Vorbis at 8 kHz that is padded to a constant bit rate and ends in utter silence. Its packets are nothing but zeros, so no rule can tell it from a copy that lost its sound.
`evenIfItsPacketsAreNothingButZeros` shows that, and is expected to fail. Zeros that stop before the last packet, or that begin within it, still passed. [Entry 651](651-an-mp4-passed-with-a-hole-of-zeros.md) catches most of the first kind.
