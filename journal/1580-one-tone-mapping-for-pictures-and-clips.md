# Bright colours in HDR photos changed their hue

> Bug, [media](areas/media.md).

## How it showed

Green at 600 nits came out of `thumbnail` as (225, 251, 119). `preview` gave (21, 251, 0) for the same pixels, and Chromium (6, 245, 0).

## Cause

There were two tone mappings. That of pictures was one more curve for each channel, before the matrix, so it compressed the strongest
channel most, and the matrix then subtracted the wrong amounts. That of clips applies the matrix first, and scales all three channels alike.

## Fix

The clips' mapping moved to `media/picture`, and the other is deleted. A picture now gives the same numbers as the clip: (21, 251, 0).
It is reached from the code points of a HEIC, AVIF or PNG, and from the tag `cicp` of an ICC profile, which is how JPEG, WebP and TIFF say PQ or HLG.
The stated peak counts as it does in a clip, from the container (`clli`, `mdcv`, `cLLI`, `mDCV`) or else from the coded picture.

## What failed

The first version asked lcms2 for the tag. Its header declares that type, but 2.14 returned nothing for a tag of the specified 12 bytes,
and three tests showed unconverted colours. The tag is now read raw.

## Cost

A PQ AVIF of 3 megapixels takes 179 ms natively (137 to 189), where it took 142 (102 to 152): medians of nine alternating runs on a busy machine.
JPEG, PNG and HEIC thumbnails, and previews of ordinary and HLG clips, are the same bytes in the same time.

## Left as it is

A profile that describes PQ only by curves or tables is followed as any profile is. Gain maps are ignored, which shows the ordinary picture that they come with.
HDR with primaries other than BT.709, P3 and BT.2020 is taken as BT.709, as in clips.

`ColoursTest` compares each format with the clip.
