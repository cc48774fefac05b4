# An animated WebP did not say that it is transparent

> Bug, [media](areas/media.md).

## How it showed

A tester of clients made thumbnails of opaque rectangles on a transparent canvas. `probe` said that the output had no alpha, and Pillow showed the canvas as black.

## Cause

libwebp cuts the transparent edges off each frame, and sets the file's flag only if what is left has alpha.

## Fix

We set the flag if any frame that we gave it has alpha. `probe` still goes by the flag, so it says "no alpha" of such a file that another program has made.

## Test

The first case of `PictureFormatsTest.anAnimationSaysWhetherItsCanvasShowsThrough` failed with the old modules. The second is opaque, and must not get the flag.

## Cost

`webpinfo` warns of a flag without alpha data in such a file, but finds no error.

## What was tried against it

A tester gave five GIFs to the native builds from before and after. The two on a transparent canvas differed by the flag alone, and the others not at all. ImageMagick shows that canvas as opaque with the flag or without it.
