# Catching up costs what was missed

> Decision, [replication](areas/replication.md).

## The problem

A log kept 16 MiB, which is 100 s at the customer's rate, while a node is declared lost after ten minutes. After 150 s away a node was sent 3.3 GiB for the 0.3 GiB that it had missed.
The state went row by row, and from the first row again after any crash.

## The log

The longer tail that a leader kept for a peer that was being sent the state is now kept for any member that is not lost: 131,072 entries, or the larger of 256 MiB and twice the state.
Followers keep it too, by a number in each append, since the lead may move during an absence. A new leader that has not heard from a peer keeps all that it has.
A disk that is near its reserve keeps nothing for a silent member, or the tail would take it to the level at which writes are refused.

## The state

| Option | Verdict |
|---|---|
| Rows from a saved key | The sender's snapshot of RocksDB does not outlive its process, and every row is written again |
| Files by name | Replicas number their files apart, so a name says nothing |
| The receiver pulls from one holder, whoever leads | It would resume across a change of leader, but waits for a dead source just when the shard needs it. Not built |
| The leader pushes a checkpoint's files by SHA-256 | Chosen |

The receiver keeps no record of progress. A file's length says where to go on, and it counts only once it has been read back, hashed and synced.
Reading rows had checked every block by the way. A hash would carry rot along, so the sender now checks each file first.

`bench age --only catchup --sizes 512m --away 150`, one run each, before values were in blob files:

| | Before | After |
|---|---|---|
| Bytes received over those missed, by the longer log | 2.9 | 1.02 |
| Bytes sent over the state, with the receiver killed five times, by the files | 1.9 | 1.03 |

## What is left

- Another leader has other files. If the sender dies and its successor finishes the transfer, what the first had sent is wasted. Each of the two senders resumes its own, so the bound is about twice the state.
- A resumed transfer reads all earlier files again at both ends, to hash them.
- **A shard that needs the receiver for its majority still takes no write until the transfer ends.** The receiver could acknowledge new entries before it has the state. But it could then neither lead nor vote for
  a holder with a shorter log, so a shard whose sender died would be down with two holders up. That was not built. The case now takes a lost disk, or an absence beyond the log, and a second failure.
