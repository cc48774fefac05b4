# Colours are converted once the picture is small

> Decision, [media](areas/media.md). What happens to a colour profile? The picture is converted to sRGB once it is small.

## The problem

`thumbnail` ignored colour profiles and dropped them. Every iPhone photograph is Display P3, so every one came out dull,
and nothing said so. Our tests could not notice, since we had made all their pictures ourselves, in sRGB.

## The choice

A thumbnail is converted to sRGB and carries no profile. Keeping the source's profile would cost no CPU time, but it
adds up to 500 KiB for CMYK, is wrong in a viewer that ignores it, and cannot work for a contact sheet of several sources.

The conversion follows the shrinking, so its cost goes with the output and not with the source. Averaging before a
non-linear conversion is not exact. On two iPhone photographs the result agrees to 49 and 50 dB with libheif and ImageMagick.

lcms2 parses every profile, and converts those that are look-up tables: CMYK, Lab, and a few RGB ones. A camera's profile
is three curves and a matrix. For those we take the curves and the matrix from lcms2 and apply them in a loop of our own,
because that lets us see that a profile is sRGB under another name. That is the usual case, and such a JPEG then goes from
decoder to encoder without ever becoming RGB ([journal 86](86-a-jpeg-is-decoded-at-any-number-of-eighths.md)). The code
points of HEIC and AVIF take the same loop. We did not time lcms2's own transform in the guest.

| A 12 MP photograph, CPU ms | To 320 pixels | To 2,048 |
|---|---|---|
| Without a profile | 15 | 60 |
| With Display P3, and turned as a phone's is | 21 | 130 |
| sharp, with the same profile | 51 | 328 |

## What went wrong

- **lcms2 reads the clock** whenever it makes a profile, even one that it only opens. The result of a function that has seen
  the time is never reused, so every thumbnail with a profile would have silently lost that. The tests' harness checks this
  on every run, and caught it. libavif does the same. Their recipes now remove the call.
- **Our first oracle was wrong.** Against `vips thumbnail --export-profile srgb --intent perceptual`, 389 of 1,053 real files
  differed, plain PNGs among them. Against sharp, 9 did. We looked at those: in two sharp was wrong, one agreed with
  `avifdec` to 49 dB, three were CMYK without a profile, and three were Lab TIFFs, where libtiff's own conversion is
  off by 23 to 30 dB. Lab now goes through lcms2.

## What it costs

CMYK without a profile is taken as ideal inks, as browsers and ImageMagick do. sharp assumes a press profile, which we
would have to ship. A camera in Adobe RGB mode that embeds no profile, and only hints at it in EXIF, is taken as sRGB,
as sharp takes it. An HDR picture is narrowed to 8 bits before its curve is applied, so its gradients may band.
