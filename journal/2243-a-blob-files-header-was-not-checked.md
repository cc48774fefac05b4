# A flipped bit in a blob file's header spread to every replica

> Bug, [replication](areas/replication.md).

## How it showed

An outside test of the store flipped a bit at offset 4 of a leader's blob file, and replaced the other two disks in turn. Both were sent the file, and the first read stopped all three replicas.

## Cause

The header has no checksum, and the check compared only its magic number.

## Fix

All 30 bytes are compared with the one header that these databases write. The receiver of a state checks each file too, since the sender takes the hash in another read than the one that it checked. RocksDB's checksums of whole files would be simpler, but its Java binding has no option for them.

A split still shares files unchecked. That copies nothing to another node and gives up no sound copy, and a check would hold the shard's writes for as long as it takes to read the state.

## Test

`DatabaseFilesTest.noByteOfABlobFileCanChangeUnnoticed`.

## Cost

The receiver reads each file once more, from the page cache.
