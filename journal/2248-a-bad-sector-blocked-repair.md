# A bad sector in a file's last copy blocked its shard's repair

> Bug, [clients](areas/clients.md).

## How it showed

An outside test of the disks failed one sector of a file's only copy. The rest of the file was never copied, the shard never got its third voter, and sound blocks nearby could not be read.

## Cause

EIO failed a whole request of 256 KiB or more, and counted as a holder that might yet answer.

## Fix

After such an error the range is read block by block. Readers and peers are told that a block which fails again is damaged, so repair carries on around it. On its own node it is proof of nothing: the file is not replaced by one that lacks the block, nor deleted as spare, and each read tries the disk again.

Simply filling the block with zeros was the first idea. It would have let a passing error replace the last sound copy.

A bad sector among the sums still costs that copy the 16 MiB that they cover, since no byte is given out unchecked.

## Test

`BlobStoreTest.aBadSectorCostsOnlyItsBlockAndIsNoProofAgainstIt`.

## Cost

A request that fails is followed by two reads for each of its blocks.
