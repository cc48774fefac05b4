# A completion had a new deadline for each step (partly mended)

> Bug, [clients](areas/clients.md).

## How it showed

The independent check named it by reading, beside [entry 1302](1302-each-step-of-a-write-had-its-own-time.md). In a test, a completion whose look-ups had taken a second still gave its write the whole 7 s.

## Cause

Finding the upload, finding each part and the write each had their own 7 s. So shards that return one after another can put off an error beyond the promised 10 s.

## Fix

The steps of a completion with one or two parts share one deadline. One with more parts has over 8 MiB, and its time starts again with each step, as a large put's does with each chunk. One deadline would fail a healthy upload of thousands of parts.

**Still open:** a listing of parts or of uploads has its own time for each page. By reading, so have the look-up of an access key before any request, and that of a bucket's setting after its bucket's. One deadline for a whole request would touch every operation, and was not tried.
Creating, finding and deleting a bucket were suspected too, but draw only one.

## Test

`WaitingWritesTest.soHasTheCompletionOfASmallUpload` was seen to fail without the fix. `soHasAListingOfParts` is expected to fail.

## Cost

A small completion that has waited for one shard has less time for the next, though its write has at least 2 s.

## What was tried against it

A tester completed uploads of one to three parts and up to 120 MiB on a healthy cluster, each through three nodes at once and then again. All succeeded with the right bytes. No shard was made slow.
