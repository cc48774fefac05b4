# `undelete` needs no room, and a full disk costs only the oldest deletes

> Decision, [store](areas/store.md).

Finds 1, 2 and 4 of [3550](3550-what-an-outside-test-of-the-fixes-found.md), which replace parts of [3241](3241-a-delete-can-be-undone-for-a-day.md).

## Putting a version back

| Option | Verdict |
|---|---|
| Copy, and free each kept delete as it is restored | Still needs room for the largest object, and does nothing for versions |
| Copy the rows of the extents, as the completion of an upload does | Copies every small object's bytes, and writes rows without bound for a long log |
| Give the new version the old chain | A history is searched on the rule that no other version lies between two of one chain |
| **A new chain that begins with a link to the old one** | Chosen. One row, and one more for each earlier time that the object came back and was appended to |

A chain counts its pins. Kept deletes and links both pin, and an expiry that meets a pin is only noted. That one rule replaced the row for a chain's last kept reader, the flag
for a shared chain and the search of the history when a kept delete goes. An append to a version that came back starts a linked chain if the old one is pinned, so it overwrites no kept bytes.
Whatever a delete removes without naming it now goes through one method, which also covers the version without an id under a marker.

**Cost.** A delete writes three rows where it wrote two, and one more when its chain expires. A put writes what it did. A chain that only links have kept goes `store.keep_replaced` later.

## How much goes

| Option | Verdict |
|---|---|
| Release on a refusal | The fault: what was refused does not stay |
| Release a fixed share in each round | Room returns up to an hour later, so every round until then would release more |
| Remember what this node released | Three holders would each release it, and the memory counts room that has already returned |
| **Measure what is on its way out** | Chosen. Unsealed files, files that no version names, and released deletes count as free |

The collector's pass already looks at every file, so it adds up those that nobody names. Small objects give their room back only in a compaction, which the store cannot see.
So a shard remembers their bytes, and forgets them with a mean life of five minutes. That part is an estimate, and can release too much if a compaction is late.
Cached copies count as free, so they are dropped, and none is made, while no disk has its margin.

**Cost.** A lack must show in two passes, which are a minute apart by default. On a disk under 80 GiB, an upload of more than a sixteenth of it can be refused while deletes are kept.

**Tests.** `UndeleteOnFullDisksTest`, `KeptDeletesTest` and `UndeleteTest`. `VersionHistoryModelTest` now puts versions back, and reads every kept delete after every step.
`FullDiskTest` expected all deleted files to go, and now expects exactly those of the deletes that are no longer kept.
