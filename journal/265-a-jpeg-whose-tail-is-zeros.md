# A JPEG whose tail is zeros got an invented lower part

> Bug, [media](areas/media.md).

## How it showed

A photograph whose last 40% was zeros, as an interrupted copy leaves it, succeeded with made-up pixels. So did some with a hole of zeros
in the middle, and an arithmetic JPEG that was cut in half and given an end marker.

## Cause

Zeros are valid codes. They filled the remaining blocks, and then two tolerances, each harmless alone, excused the zeros that were left
over and the missing end marker. Scans that a small thumbnail skips were not looked at. An arithmetic decoder makes up zeros by design.

## Fix

- What is left after a scan is filler only if the scan did not itself end in zeros. After a long run of zeros anywhere, only zeros are.
- A progressive picture whose skipped scans hold such a run, or reach the end of the file, is read again in full.
- In an arithmetic scan, a run of zeros is damage if the decoder's state never repeats during it. Two simpler rules, a limit on the
  count and a state that must be zero, each refused valid gradients, and were dropped.

## Test

`UnusualPicturesTest.aJpegWhoseTailIsZerosFails` and `aJpegThatIsCutShortFailsWithOrWithoutAnEndMarker`, which fail with the old modules.
The first reproduction now gives `bad_media` twice.

| Of 40 large real photographs, how many came out wrong | Before | After |
|---|---|---|
| Zeros from 60% on | 4 | 0 |
| The same, with the end marker kept | 9 | 0 |
| A hole of 4 KiB | 1 | 0 |
| A hole of 512 bytes | 4 | 2, of which djpeg says nothing either |

None of 1,536 real pictures is newly refused, and none of 4,000 generated arithmetic JPEGs of patterns and gradients.

## Cost

A flat picture whose scan ends in four whole bytes of zeros, and which also has filler, is now refused: its bytes are those of a damaged one.
An arithmetic JPEG that is cut and given an end marker is valid by the standard, and 4 of 120 still pass. The rule for those reads
one field of libjpeg's private state.

## What was tried against it

A second reader read `jpeg_source.c` for endless loops and reads out of bounds, and found none.

A third reader overwrote the tails of 960 JPEGs of ten kinds with text, one byte or noise, and garbled 800. Damage that leaves a few bytes over [often passed](461-garbled-jpegs-passed-for-ones-with-filler.md).
None of 1,548 real pictures that came out before this fix is refused.
