# A delete can be undone for a day

> Bug, [store](areas/store.md). A move onto itself, or a mistaken delete, was final.

## The problem

A move onto itself, by rclone with two remotes or by a program that checks its copy, left 0 of 10 objects for good. Its requests are those of a valid copy and a
valid delete, so no guard can tell them apart ([2610](2610-a-rule-for-moves-onto-themselves.md)). A mistaken `rm` was as final.

## Where a deleted version is kept

| Option | Verdict |
|---|---|
| In the key's history, with a flag | The first plan. Listings, look-ups by id, reinstating, lifecycle rules, the check that a bucket is empty and the orphans' collector all read those rows, and each would have to pass over it |
| Leave the rows of replaced versions for a day | They cannot be listed by prefix, and one queue holds them with the overwritten ones |
| **Rows of their own, with a queue of their own** | Chosen. Nothing that serves S3 reads them. The extents stay as they are, so repair, moves and the collection of files needed no change |

A delete writes two more rows, or three after appends, and one expiry fewer. A put writes none. Only commands of V48 or later keep anything.

Appends were again the hard part. With versioning suspended, a deleted log can share its chain with an old version. One row for each such chain names the last kept
delete that reads from it, so nobody scans a key's deletes. If that old version becomes current again and is appended to, the bytes are overwritten and the kept delete is forgotten.

## What is final

- **An overwrite.** Hot outputs would fill the disks.
- **A delete by a version's id.** It has a right of its own, and is how one erases on purpose.
- **A bucket's deletion.** Kept deletes carry their bucket's id, so they neither stop it nor appear in the next bucket of that name. They age out as usual.

## What `undelete` does without versioning

It undoes each absent key's first delete since the time. Asking for the version that was current then would fail the very case: a move onto itself overwrites that version before it deletes.
So an object that was made and deleted since comes back too, and is named.

The bytes are copied, with their ETag. Linking the old extents would need no room, but one command would write rows without bound for a long log.

A shard remembers the date of the last delete that it has dropped. If that is after the time, the command exits with 1, since "0 restored" would mislead.

## Full disks

The notice that a holder is cramped comes too late: files are refused at the reserve, and it is sent at half of that. So a holder releases its shards' kept deletes when
its disks have less than a sixteenth to spare, or have just refused a file. They then go when they would have gone before this change, so a delete frees room as soon as it did.
All go, and not only the oldest, since room returns minutes later and there is nothing to steer by meanwhile.
