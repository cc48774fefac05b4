# The resizer's weights are bytes

> Decision, [media](areas/media.md).

Resizing was 14% of a JPEG's thumbnail of 2,048 pixels, and 9% of a HEIC's. Its weights had 14 bits, so pixels were widened first, and an instruction gave four sums.

Weights now have 7 bits where there are at most 40 taps, and an instruction gives eight sums. Two neighbouring taps can add up to 1.2, which would overflow, so a tap is paired with the next but one.
A filter that could still overflow keeps its 14 bits, as blurs do.

These are ms in the named code, at 2,048 pixels, by the method of [3992](3992-a-heics-bins-stay-one-at-a-time.md).

| Change | A JPEG | A HEIC | Verdict |
|---|---|---|---|
| Weights of one byte | 11.1% of the call to 7.3% | 7.1% to 4.5% | Kept |
| All the rows of an output row are held, in place of its sums | 5.0 to 3.2 | 8.3 to 4.4, of which the copy takes 2 back | Kept |
| A colour matrix as three look-ups of vectors | | 5.9 to 3.7, with the same bytes | Kept |
| Lanczos by one series, with no division | Within the noise | | Kept, since it is shorter |
| The JPEG writer looks up a level's size and digits | 12.0 to 11.5 | 11.8 to 11.7 | Dropped, and not committed |
| A tile is decoded straight into its band | | 17.2 to 18.1 | Reverted: a8fe7c2a. The copy's cost was its cache misses, which only moved |

Whole thumbnails of 640, 1,024 and 2,048 pixels take 0.97, 0.95 and 0.91 of their time from a JPEG, and 0.98, 0.96 and 0.95 from a HEIC. An iPhone's takes 0.91 at 2,048.

## What it loses

PNGs of three photos are 56 to 63 dB from the old ones, and those of a page of text 49 to 54. Over 150 random sizes of black and white noise, the worst was 46 dB, and no sample was over 6 levels off.
A JPEG's own loss leaves 37 to 41 dB, and the generated photos' thumbnails lost at most 0.01 of that. Previews of a third of the size lost 0.01 to 0.03 dB, probably since all their pixels round their weights alike.
