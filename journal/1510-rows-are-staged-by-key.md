# Rows are staged by key, and hold their own files

> Decision, [invocations](areas/invocations.md).

## The problem

[An invocation commits all or nothing](1520-an-invocation-commits-all-or-nothing.md), so a shard must be able to promise a write
before anybody knows whether it will happen. The promise has to survive a split, a move, a full disk, a deleted bucket and the collector,
and a key that nobody is committing must cost what it did.

## Where a row is kept

None of these was measured. They were chosen by counting table operations.

| Option | A plain read | A plain write | Why not |
|---|---|---|---|
| A flag in the head | Nothing more | Nothing more | An absent key has no head, and every listing would have to skip placeholders |
| The open rounds in the shard's state | One get | Rewrites them all | Every write rewrites that state |
| By round | A scan | A scan | A split would have to part each round |
| **By key, and a count in the state** | One get, beside a linearizable query | Nothing while the count is 0 | |

`p name` has a few bytes for each row, and the write itself is under `o serial`. So 64 blind appends to one key do not rewrite one another's content.

## What the protocol's model left out

- **A reader of a busy log would never return.** "Apply the row and look again" always finds new rows there. A round that was committed before
  the read began had its row staged by then, so only the rows of the first look matter. A listing passes on the serial of its first look for the same reason.
- **A reader does not drop an aborted row.** It looks again past it, so that a read needs no commit for a write that never happened.
- **One file can reach a shard in two rounds,** since changes are planned again after giving way. Dropping the first round's row would then unname the
  second's file, and the collector would delete saved data. Counting references would have changed the table's format. A shard now refuses a file that it names
  already, and the writer uploads a copy.
- **Applying keeps a file's serial.** My first plan was to release the row's content and write it as any put does. But a newcomer is fit once it has the files
  up to a serial, and a file that moved past that serial would have been missed.
- **The floor of versions moves.** I first meant a forgotten key's stamp to be the shard's floor. A row that was promised version 9 can apply after
  the floor has reached 9, and a rival's stamp would then match a key that has changed. A forgotten key's stamp is 0, and the promised number is a field of its own.
- **Deleting a bucket must wait for open rows.** They were admitted before its fence, and a reader's listing shows the bucket as empty beside them.
- **Blind appends overlap,** so a put to a busy log would never find it free of rows. Such a put reserves the key. A hook in the leader would have cost no log entry,
  but it would have been a new concept in the replication module for a rare case.
- **An upload is closed at once.** It may be committed from another node, so there is no spool to resend from. If its roster or ticket is retired, it is read
  back from the holders and uploaded again.

## Tests

Each rule was taken out in turn, and the store's tests were run.

| Without | Tests that failed |
|---|---|
| Readers, or listings, resolving rows | 6, and 4 |
| Looking again once a round has finished | 1 |
| Writes waiting for rows | 8 |
| Remembering applied rounds | 1 |
| Rows for checks | 1 |
| Dropping the other half's rows after a split | 1 |
| Room for staged appends | 1 |
| The reservation | 1 |
| Deletion waiting for open rows | 1 |
| Naming a file once | **0 at first.** The test counted files by serial, and the collector goes by name. Now 1 |

## On real nodes

Twelve clients sent transfers between 400 keys, each with four writes, a quarter of them with files. Meanwhile three nodes grew to six, and 12 shards split into 24 and moved.
Then two nodes were killed together, four times, at 13 to 18 commits a second. After 20 s, `driftwood_store_blocked_keys` was 0, 7, 4 and 0 for the whole cluster, and 0 once they were back.
Only a pair that shares a shard takes a home down for that long, and I did not count how many did. A single kill blocks its share of such keys for an election, which the gauge is too slow to show.
5,878 calls succeeded, 17 timed out and 1 failed as `conflict`. Every balance was that of the calls that succeeded, and no failure had left a write.

The nodes' CPU time in milliseconds, in alternating runs of 10 s with 64 clients, on a busy host. The first two pairs of each row were meant to warm up.

| | 9bf91d57, and with rows |
|---|---|
| A plain put and its get | 8.7 and 9.1; 8.4 and 7.9; 8.3 and 8.5; 7.4 and 7.9; 6.9 and 7.9 |
| The shipped `append`, all to one key | 21.5 and 16.7; 13.0 and 15.2; 13.9 and 15.6; 12.3 and 13.4; 14.8 and 16.1 |

An append costs about a tenth more. A plain key takes the same messages and entries as before, and one more get from the table, but these runs cannot rule out a loss of some percent.

## What it costs

- Blind appends of overlapping invocations land in any order. Ordering them would have each of N appenders ask N homes.
- A key that was absent, and was then written, deleted and forgotten, passes its check. That needs a run longer than `store.keep_replaced`, which by default is
  twenty times an invocation's deadline.
- A revival that loses a row loses that one write of a committed round, as it loses any write.
