# A candidate on a full disk never stood again, and other refused writes stopped the node

> Bug, [replication](areas/replication.md).

## How it showed

After a full disk had been emptied, 14 of 48 objects still gave 503 while every node's health was 200. A log or a table that met a full disk
stopped its node, which could not start again until there was room.

## Cause

When Ratis cannot save a candidate's term, it ends the election and leaves the server a candidate without a timer. We looked for an unsaved term only when
a message came in. Every other failed write was fatal.

## Fix

One rule covers the vote, the log and the state. If the disk refuses a write for want of space, inodes or quota, or because it is read-only (`OutOfRoom`),
that replica falls silent at once, is closed, and is opened again from its files when the disk takes writes. That is tried once a second. The silence matters: Ratis keeps a
term or an entry that it failed to save, and would acknowledge it if it were sent again. What the replica had promised is checked when it
reopens. A node that has run before, and starts on a full disk, waits for room to open its replicas.

## Test

`OutOfRoomTest` has a vote that cannot be saved, a log without room and a state that cannot be flushed. Each fails on the old code. The first
reproduction now reads all 48 objects.

Outside the suite, one of three to five real nodes was run with a library that failed each kind of call on each kind of file once: creations, writes, syncs, renames, links and new folders. That
covered its first start, uploads, splits, moves and snapshots. With `ENOSPC` there were 222 such failures and 47 restarts, most of them for a failed sync. No replica was discarded, and all 2,012 saved objects were read back.
With `EIO` it was run to its end three times, and discarded nothing. The first run's reads failed because an injected failure had stopped the node that was asked. In the second, one
read of 1,867 failed twice while that node was restarting, and its reply was not kept. The third asked again until it had an answer: it saw one 503, and read back all 1,371 objects.
Only the first call of each kind fails, and the run takes too long for the suite.

## Cost

A closed replica serves no reads. A failed sync of an object's file or of a witness's record still stops the node, and so does a full disk at its very first start.

## What was tried against it

A second reader traced refusals during a cut, a snapshot's installation, a split and a discard, and checked that a closed replica's files are not swept. No loss was found, by reading. On a disk that turned read-only the node still stopped, which [entry 387](387-a-read-only-disk-stops-its-node.md) mends.
