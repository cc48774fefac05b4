# Damage in different blocks of one chunk was never mended

> Bug, [replication](areas/replication.md).

## How it showed

Each of three holders had one bad bit in the same 256 KiB of a file, in different blocks. Every get gave 503, for good.

## Cause

Repair and reads asked only for whole chunks, and nobody had that one whole.

## Fix

Both go block by block through a chunk that no holder gives (`Fetcher`, `VersionReader`).

## Test

`RepairTest.damageInDifferentBlocksOfOneChunkIsMended` and `ReadingTest.copiesThatAreAllDamagedInDifferentBlocksOfOneChunkStillReadRight` each fail without their fix.
The first reproduction now passes.

## Cost

A pull that fails at every holder is followed by one more, for its first block.

## What was tried against it

A second reader traced short last blocks and a local copy that is damaged in the same chunk, and found nothing. Nothing was run.
