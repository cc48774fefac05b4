# A completion links its parts

> Decision, [store](areas/store.md).

**Problem.** Parts were objects in any shard, and a completion streamed them into one new file. Each byte was written twice, needed room twice for an hour, and kept the client waiting.

## Options

| Option | Verdict |
|---|---|
| Let an object's extents name files of other shards | A function would find its bytes on many nodes, and collection would need a protocol between shards |
| New rows for parts in the target's shard | Needs its own listing, sweep, expiry and handling of splits |
| **Parts stay objects, but get their target's hash** | Chosen. A system key that ends in `@HASH` has that hash, as a routed invocation id has. All that looks after objects looks after parts |

The completing put names its parts' versions, and the shard copies their extents. A file counts its further names in a row of its own, so the parts can be deleted as before.
A part that release 0.2.0 stored is copied next to its target first.

The copy had also checked the checksums. Now a part keeps the one that it was uploaded with, and a whole object's CRC is worked out from the parts'. Bytes are read only for a checksum that
no part was sent with, or for a SHA of the whole object, which S3 itself refuses.

## Measured

On one node, 3 parts of 5 MiB were completed in 171 ms, and 1,024 in 568 ms. The kernel counted 1.01 and 1.00 bytes written for each one stored, where the copy had made it 2.0.

## Cost

An object of 5 GiB can have 1,024 extents, so each look-up of it carries about 45 KB. All parts of one upload go to the same three holders.
