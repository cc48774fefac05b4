# Witnesses, and how many must answer

> Decision, [replication](areas/replication.md). How is an old copy of a disk found out? Other nodes remember how far it had got.

## The problem

A disk that was rolled back has forgotten votes and acknowledgements, and cannot know it. Others must remember for it, in
a way that never accuses an honest disk, survives a power cut of everything, and does not stop a bare majority.

## What is witnessed

Log positions alone miss a copy of an idle group's disk if the node stops right after the next write. A counter alone
misses a copy made file by file, whose counter can be newer than its log. So a round carries both. Peers add what they
saw on the last message, which is never behind, but is only in memory.

Ordering positions by (term, index), as Raft does, would accuse honest disks: a later leader may rightly cut a log back.
So a position is the term, what was acknowledged in that term, and what was committed.

## How many must answer

If w of n witnesses are told, n - w + 1 must be asked after a restart. It took three tries to settle.

| Rule | What happened |
|---|---|
| Tell half, ask more than half. With nobody to replace a silent witness, drop it after 6 s | In a cluster of three, killing two and restarting one left a majority that never served. Dropping also pins a node to its last witness: if that dies as the other returns, it is stuck |
| Tell two, ask all but one, or one that kept a vigil. Drop nobody. Commit "cluster: one witness that saw a node go can clear its disk, and an operator can" | Running nodes outlast more failures, but six nodes could not start after a power cut without one rack of two |
| **Tell half, ask more than half, or one that kept a vigil** | Chosen |

A vigil is what makes small clusters usable. A witness that heard a node to its end, and has found its port closed ever
since, has missed nothing. The first draft dated a testimony by its arrival. That is wrong for a witness that was paused,
and finds old testimonies in its socket. `DowntimeProofTest` and `OldDiskTest.norWhenCWasOnlyPaused` hold that case.

A node that is cut off from all but its leader could simply stop acknowledging. Passing its testimony through that peer
takes a few lines, and the write succeeds instead.

## Bugs that fault tests found

- **A power cut made honest nodes retire**, four of six in one campaign, which ended that cluster. The ledger is written in
  place with `O_DSYNC`, which syncs only the range written, so a new file could come back short. A short file was taken for
  a missing one, and a counter of 0 is an old disk. Killing processes can never show this. Shutting a file system down
  unflushed did so within seconds. The file is now synced whole when opened, and a short one is read as far as it goes.
- **A power cut just after nodes had joined** found panels that had not grown yet, since that took two or three rounds of
  a second each. A change of the map now starts a round, and a change of the panel starts the next at once.
- **A copy that had outlived all its witnesses was cleared by nobody**, since lost witnesses are excused. A review found
  this one. Such a disk now also needs answers from the nodes that it would choose today, and it asks the peers in today's
  map rather than those in its own old one.

## The cost

Six small syncs and five calls a second for each node at rest, and five times that under writes. A node that loses most
of its witnesses at once stops acknowledging, though its shards may have majorities. After a power cut a cluster of three
needs all three, or an operator's word: that case cannot be told from a lost write. And the first bug shows the price of
retiring by oneself: a false accusation destroys a replica. `docs/replication.md` states the window that remains.
