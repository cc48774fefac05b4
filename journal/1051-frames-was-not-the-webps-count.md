# `frames` was not the count that the WebP had

> Bug, [media](areas/media.md).

## How it showed

A tester of clients compared the results of `preview` and `thumbnail` with their files.

## Cause

They counted the frames that went into the encoder, which merges those that are alike.

## Fix

They count the frames of the finished file.

## Test

`PreviewTest.framesThatAreAlikeCountAsTheOneThatTheyBecome` failed without the fix, with 20 for 3.

## Cost

None.

## What was tried against it

For four clips and three GIFs on a cluster, `frames` agreed with the file.
