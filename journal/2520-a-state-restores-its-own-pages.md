# Damage that hid the same keys on every holder stopped their shard

> Bug, [replication](areas/replication.md).

## How it showed

It was left open by [the mending of states](2244-scattered-damage-stopped-a-shard.md). One flipped bit in a lone node's manifest, or in a table's index, took a whole shard for good. So did one in each holder's.

## Cause

A state could be mended only from a peer or from its log. But a bad block hides far more than its own bytes, a lone node has no peer, and after a compaction no log reaches back far enough.

## Fix

Each table, blob file and manifest now has a `ParityFile`: a sum for each 4 KiB, and XOR stripes of a 64th of its size, or of 16 KiB if that is more. Where no sound leader can send a state, the mender restores the bad pages from those,
checks the file against RocksDB's own checksums, and renames it into place. `CURRENT` follows from the manifest's name. A split's child shares its parent's parity together with its files, so damage that they share is mended in both.

| Option | Verdict |
|---|---|
| Find the flipped bit from the block's checksum | It needs no new file, but mends only single bits. And for other damage to a value of 64 KiB it would give wrong bytes once in 8,000 times. Not built |
| Give up the hidden range, and keep the rest | Nothing says which objects it had, so they would be absent, or older. Not built |
| Rebuild the manifest from the tables | The Java binding has no call for it, and it would not help a bad index. Not built |
| Reed-Solomon | It would mend two bad pages of one stripe, for one more library. Not built |

Parity is written within a second of its file, and is not synced, since it can be made again. A scrub replaces what is bad or missing. Beyond its reach are two bad pages of one stripe, the loss of a file of over 16 KiB,
and damage from before the parity was made, as under an earlier release. Such a state [serves what it can](2521-a-command-that-met-damage-stopped-its-shard.md).

## Tests

`SameDamageEverywhereTest`, `ParityFileTest`, and `LastCopiesTest.statesWhoseManifestsAreEachDamagedElsewhereAreMended`, which was expected to fail.
The tests of the other ways to mend now first call `Damage.removeParity`, since their flipped bit would no longer reach those.

## Cost

Each new file is read once more, from the page cache, and takes 1.7% more room. A small one takes up to 16 KiB more. After an upgrade or a transfer a node reads the whole state once, at 64 MiB a second. There is a new folder, `state/parity/`.
