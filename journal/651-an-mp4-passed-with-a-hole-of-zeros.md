# Vorbis or Opus in an MP4 passed with a hole of zeros (mostly mended)

> Bug, [media](areas/media.md).

## How it showed

It was left by [entry 983](983-an-mp4-passed-with-a-tail-of-zeros.md), and the author showed it in a test. With a tenth of such a clip zeroed in its middle, `transcode` succeeded without that part of the sound.

## Cause

Zeros counted only if the last packet had them too, since padded silence may be zeros.

## Fix

Only Vorbis that states a least bit rate is padded, and a packet of zeros is a short block there. So zeros now fail the call at once in Opus, in any other Vorbis, and where the index gives the packet the time of a long block.

**Still open:** a hole in padded Vorbis that has only short blocks there, as all of it has at 8 kHz. That is just what silence looks like. Nor are zeros seen that begin and end within one packet: these formats have no checksum.
A limit on runs of zeros was tried on 32 whole clips from four encoders. Their Opus has up to 899 zeros in a row in the middle of a packet, and 174 at the default bit rate, so any limit would refuse valid files.
Their Vorbis has up to 19, but a code word of zeros may be repeated at will, so no limit is safe there either.

## Test

`TranscodeTest.soDoesOneWithAHoleInItsSound` failed with the old modules. `aSilenceWithinTheSoundIsNoHole` guards the other side, and `evenIfSilenceWouldLookTheSame` and `orIfTheZerosLieWithinOnePacket` are expected to fail.

## Cost

None that we saw. Of 128 whole clips with silences, from four encoders at 16 settings, the native build refuses none that it took before.

## What was tried against it

A tester transcoded 438 whole clips of Vorbis and Opus with silences, padded, remuxed from WebM and fragmented, with the old and the new module. Each gave the same bytes or the same failure.
