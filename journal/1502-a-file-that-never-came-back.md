# A file that never came back

> Bug, [store](areas/store.md).

## The lead

After minutes of crashes under load, a disk was replaced. One of its 1,832 files, which had been on three disks, never came back, while no node
wanted any. Every output was readable. Either repair can skip a file, which would leave an object with two copies and nobody knowing, or the file
was an upload that never committed.

## The experiment

Four storage nodes took puts of new keys through random nodes, each too large for the log, while a random node was killed and started again.
Then one node's disk was emptied, and the cluster settled and was stopped. The rows `a` of every replica's table, which name its files, were read
with RocksDB alone, and compared with each node's folder and with the folders from before the replacement.

| | 12 clients | 48 clients |
|---|---|---|
| Kills | 9 | 6 |
| Puts confirmed, and read back right | 6,379 | 40,266 |
| Files that a table names | 6,422 | 40,328 |
| Of those, on all three holders | all | all |
| Files that were on three disks and that no table names | 0 | 8 |
| Of those, on the emptied disk | 0 | 6 |
| Of those, fetched again | | 0 |

A file's name begins with its key's hash. All eight belonged to puts that had got no reply, and whose keys answered 404.

## The answer

The second run shows the symptom, and it is harmless: a node was killed after its upload was synced on three disks and before the commit.
Repair walks the table, so it rightly passes such a file by, and the other two copies are collected after `store.upload_life`. No named file was missing.
The original run's folders are gone, so this shows the likely cause and does not prove that it was that one.

The first run seemed to have 33 unnamed files on three disks, of which those of the emptied disk all came back. They were the scrubber's cursors.
