# Three leads that changed no code

> Bug, [invocations](areas/invocations.md).

- **`revive` was refused with a restored node.** An outside test had restored `s1`, lost `s2`, and named only `s2`. A restored node retires, so its member is missing too, and the refusal named it. With both names, the same script on real nodes revived every group.
- **An object that 0.2.0 stored from parts reads as one part.** By reading, that release joined the parts and did not note their sizes. Part 1 is then the whole object, with a true `Content-Range` and no count of parts, and part 2 gets 416. No byte is wrong.
- **An object whose metadata is lost [still blocks its key](2891-a-row-that-all-had-lost-stopped-the-shard.md).** A delete needs that row for the next version's number, the key's history and the files to free. One that does not read it would be a new command,
  and must be sure that no holder has the row, or it destroys a version that could be mended. That was not attempted.

`DamagedFilesTest` had come to accept a table that was either set aside or mended in place, since parity and the other holders race to mend one bit. It now damages more than parity covers, and requires the first, as it once did.
