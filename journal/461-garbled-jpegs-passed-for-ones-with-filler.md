# Garbled JPEGs passed for ones with a little filler

> Bug, [media](areas/media.md).

## How it showed

We overwrote 1, 16 or 512 bytes in 720 Huffman-coded JPEGs of nine kinds. 112 gave a wrong picture although `djpeg` warned of extraneous bytes or a bad code.

## Cause

Up to 64 bytes before a marker were always taken for a camera's filler. But a decoder that has miscounted by a few units leaves just so many.

## Fix

- Eight bytes or more are filler only if the scan before them ends in padding. Fewer may be the rest of an encoder's last word. That left 42 of the 112.
- Bytes that are whole units of the picture, and then padding, are never filler: they are the true end of a scan in which the decoder miscounted. That holds before a restart marker too, unless an
  earlier segment had filler, since an encoder that leaves it everywhere would be refused by chance.
- In an arithmetic JPEG only zeros after a scan are filler.

The kinds that libjpeg decodes, and those with restart markers or progressive scans, are [read again to see that](460-long-filler-got-jpegs-refused.md).

| Garbled files that `djpeg` reports and shows differently | Files | Passed with the first rule alone | Pass now |
|---|---|---|---|
| Sequential: optimised, grey and RGB | 644 | 136 | 0 |
| Sequential with restart markers | 751 | 156 | 28 |
| Progressive | 765 | 66 | 12 |
| Arithmetic | 624 | 247 | 0 |

**Still open, and no whole fix is possible.** What passes leaves a few bytes that are not whole units, or that belong to a refining scan, whose codes mean nothing without their blocks. Take away the bytes that `djpeg`
calls extraneous, and it has no complaint. So that garbled file is, byte for byte, another picture with a little filler. Cameras write such filler, and refusing one would refuse the other.

## Test

`UnusualPicturesTest.aJpegThatLeavesAFewUnitsOverMostlyFails` and `aGarbledJpegThatLeavesWholeUnitsOverFails`, which fail without their rules. No result for a JPEG among 1,548 real pictures changed.
`everyGarbledJpegThatDjpegReportsFails` shows what is left, and is expected to fail.

## Cost

Noise may be whole units by chance. Up to 3% of JPEGs with 1 to 64 bytes of it before their end marker are now refused, and up to 6% with it before another marker. So are most arithmetic ones.
That breaks the promise to tolerate filler, and is a known issue, which `fillerMayBeAWholeBlockByChance` shows. The same bytes may be a garbled picture, and we would rather give no answer than a wrong one.
The standard allows none of these, and `djpeg` warns of them. A JPEG whose encoder both pads wrongly and leaves eight or more bytes that are not zeros is refused too. We found none.

## What was tried against it

A second reader replaced the tail of 27 JPEGs by text, or cut out or repeated a piece, 243 times in all. Nine gave a changed picture, as they did before, when nine more did too.
Another found that [text and repeated bytes were refused too](923-plain-filler-got-jpegs-refused.md), which they need not be.
