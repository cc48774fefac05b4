# A node has several disks

> Decision, [store](areas/store.md).

**Problem.** A node had one folder and one `DiskScheduler`. More disks needed RAID 0, where one failure costs the whole node. The planner counted
replicas, so the smallest node filled first.

## Which disk has a file

| Option | Why not |
|---|---|
| Deal the 256 hash folders out to the disks | The first plan. A node among 600 holds 12 to 20 narrow ranges, so it uses about as many folders: too few to spread over eight disks. A full disk could not be passed over either |
| An index from file to disk | In memory it needs a scan of every folder at each start. On disk it is one more thing that a power cut can leave wrong |
| **Rank the disks by a hash of the file, and search in that order** | Chosen. Nothing is recorded, so nothing can be stale. A file on its first disk costs no more than before, and any other one failed `open` for each disk ahead of it |

Neither loser was built: both fail on reasoning that no measurement would change.

The scrubber reads every file anyway, so it also moves those that are not where they belong. Two traps showed up while writing that:

- A reader could look at the new disk before the move and at the old one after it. It would answer "absent", on which a newcomer may give a file up. So a search goes round twice.
- One disk under two names makes every file look like its own spare copy, which would be deleted. So disks are known by a label, and not by their paths.

A node deletes files that its tables do not name. Two nodes that were given the same folder would therefore have erased each other, so each data folder gets its own
subfolder. The price is that a node which loses `data_dir` cannot reuse the files on its other disks.

## Balance

A move needs `(donor - 0.75) / its weight > (receiver + 0.75) / its weight`. With equal weights that is the old rule, a difference of two. With 0.5, which is
Sainte-Laguë's method, disks that differ by a fraction of a percent would trade their odd replicas after an upgrade. With 1 a slightly larger disk could keep two more than the rest.

## Measured

`bench age --only disks` throttles each disk to 50 MiB/s. One gave 49 MiB/s, and four gave 153 on cores that were also compiling, and 166 without that. **That is 3.1 and 3.4 times, and the aim was 3.5.**
The cause was not traced. Its 32 clients each wait for one file, so they gather at whichever disk is behind, and the run lasts as long as the disk with the most files takes.
