# A restart goes on where it was

> Decision, [store](areas/store.md).

**Problem.** `bench age --only files` compares a node that has 450,000 files with one that has 45,000. Resident memory was 437 against 244 MiB, and idle CPU 10.4% against 5.9%.
I suspected RocksDB's cache. The collector's log showed 16 MiB live, and a heap that had grown from 67 to 210 MiB in the first six seconds. Two walks made that garbage:
repair looked for every file from the oldest on, and the collector of files listed them all. Worse, the files that the node had missed came last in that walk.

## Options

| Option | Verdict |
|---|---|
| Only slow the walk down | The missed files would wait even longer |
| Walk backwards, quickly while files are missing | A node that restarts in the middle of catching up has the newest, and would call itself whole |
| Go on from a bookmark, and leave the rest to the scrubber | Files that vanished while the node was down would be missing for days |
| **Go on from a bookmark, and audit the rest slowly** | Chosen. One missing file sends the walk back, at full speed. The bookmark counts only for the same member on the same disks |

The collector now takes its rest between batches, and not after the pass.

| 450,000 files, 40 s after a start | Resident MiB | CPU seconds so far |
|---|---|---|
| Before | 410 | 14.4 |
| The collector rests as it goes | 372 | 10.4 |
| And the bookmark | 234 | 9.1 |

The collector's CPU is only put off. It takes a fiftieth of a core, as before.

The benchmark now lets the filled node run for 20 s before the restart, so that it has its bookmarks. Its ratios were then 1.30 for the restart, 1.07 for memory, and **1.65 for idle CPU, which misses 1.5.**
That window, 20 to 40 s after the start, now holds the audit and the collector's first pass.

## Cost

A few old files that vanish while a node is down are noticed within about twelve minutes, and not within seconds.
