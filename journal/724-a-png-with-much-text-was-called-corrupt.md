# A PNG with much text was called corrupt

> Bug, [media](areas/media.md).

## How it showed

A valid PNG with 1,500 chunks of text, or with 20 MB of XMP, was `bad_media`. So was one with an empty chunk of EXIF.

## Cause

libspng keeps all text, within limits that protect our memory, and gives up beyond them.

## Fix

It is given only the chunks that we use.

## Test

`UnusualPicturesTest.aPngMayHoldAnyAmountOfText`, which fails with the old modules.

## Cost

None that we saw.

## What was tried against it

A second reader put nine kinds of chunk, empty or invalid, before and after the pixels. None was refused. EXIF after the pixels [is ignored](924-what-looked-like-bugs-in-media.md).
