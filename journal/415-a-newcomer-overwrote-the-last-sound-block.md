# A newcomer overwrote the last sound copy of a block

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading, and shown in a test. A node joined a shard with an old copy of a file that had lost its last byte. One block was sound in that copy and on no voter. The node replaced the copy with one that had zeros there.

## Cause

Repair took nothing from a local file of the wrong length, and took such a file to hold nothing.

## Fix

Repair tries every block of whatever is there, and [replaces no file that may have more](383-a-file-with-a-lost-block-is-not-mended.md).

## Test

`RepairTest.aNewcomerKeepsTheLastSoundBlockThoughItsCopyHasLostItsFooter` was seen to fail without the fix.

## Cost

One failed open for each 256 KiB of a file that is fetched, in place of one look at its length.

## What was tried against it

A second reader followed copies that are short, long or absent through repair and through an offer, by reading only, and found no sound block that is dropped.
