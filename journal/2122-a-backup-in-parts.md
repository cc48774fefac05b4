# A backup in parts

> Decision, [store](areas/store.md).

Every byte of a backup passed through one machine. These are single runs on three cold nodes, which shared four busy cores with the command:

| | Seconds | CPU seconds of the command | Of the nodes |
|---|---|---|---|
| Back up 4 objects of 256 MiB | 7.2 | 10.2 | 7 |
| Restore them | 11.9 | 8.5 | 28 |
| Back up 10,000 objects of 10 kB | 10.3 | 17.9 | 15 |
| Again, with nothing new | 2.9 | 5.5 | 3 |
| Restore them | 40.1 | 17.5 | 124 |

In a backup the command computes more than all the nodes together, so more nodes cannot help.

| Option | Verdict |
|---|---|
| Nodes write to the place | Not built. Each would need an S3 client and the place's keys, so a stolen node could destroy the backups |
| **`--part I/N`** | Chosen. A part is an unfinished backup, which the next run already knows how to take up |

A restore no longer checks the files of versions that the cluster has, or its last run would read every byte again.
Three parts at once copied 263 MiB to SeaweedFS, and the completing run copied nothing. Three parts then restored it into four nodes, byte for byte.

**The gain is not measured,** on several machines or on six nodes. Each part lists every object, and one large object is still one stream.
