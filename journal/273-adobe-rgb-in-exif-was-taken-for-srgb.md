# Adobe RGB that only EXIF names was taken for sRGB

> Bug, [media](areas/media.md).

## How it showed

Photographs from a camera in that mode came out dull. `probe` and a few previews and excerpts also [differed from FFmpeg's](89-a-preview-reads-before-it-decodes.md), and nobody knew which side was right.

## Cause

Such a camera embeds no profile, and we read only the orientation from EXIF.

## Fix

`exif.c` reads the colour space too, which counts if a JPEG has no profile.

We compared 679 real clips and recordings with FFmpeg again, before the last of these fixes. They are not all the same files as before.

| Difference | Which side is right |
|---|---|
| Three first frames are under 30 dB alike | Ours. All three are HDR, which `ffmpeg` does not tone-map |
| No excerpt that `ffmpeg` decodes without complaint has another length | |
| 14 such recordings are refused | Ours, by the documents: four are at 1,000 Hz, and nine are shorter than their headers say. One is a single frame of MP3 from a cut-off file |
| `probe` gives another length, size, rate or number of channels for 26 | It gives what the header says, or an estimate that it marks. The streams of a few say otherwise, such as HE-AAC, and mono in an MP4 that says stereo. Only decoding would show that |
| `probe` refuses 14 | FFmpeg gets no sound from them, or complains. Two were tiny MP3s, which [are now recognised](274-valid-recordings-were-called-corrupt.md) |

## Test

`UnusualPicturesTest.adobeRgbThatOnlyExifNamesBecomesSrgb`. It fails with the old modules. Two of the real pictures changed, both from a Nikon in that mode.

## Cost

Those photographs take the slower way of any picture with a profile.

## What was tried against it

A second reader read `exif.c` for offsets that point outside the data, and found none.

A third reader named Adobe RGB in both byte orders, in turned, progressive and arithmetic JPEGs, and each differed from its twin in sRGB. The comparison with FFmpeg was made again, and [ours was wrong twice](466-two-small-differences-from-ffmpeg.md).
