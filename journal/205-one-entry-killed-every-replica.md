# One log entry killed every replica, at every restart

> Bug, [continuations](areas/continuations.md).

## How it showed

A key that may only invoke resent one id 3,000 times at once, for an invocation with a large result. All three holders of its home ran out
of heap, and did so again at each start.

## Cause

An entry was filled by the size of its commands. But applying it kept every reply, and every row that was read or written, until its end.
A repeated acceptance is 200 bytes, and its reply can be 768 KiB. Going through the machines found single commands of the same kind:

| Command | What it could hold |
|---|---|
| `Expire` | 1,000 ended records, each with its result |
| `Age`, `Resume` | 20,000 records, each with 64 KiB of arguments |
| A home's part of a split | Every record and intent that leaves |
| A write that raises a mark | The deletion of every result since the last mark |
| `Several`, `Match` | An event for each of 256 triggers and each write |

## Fix

`PendingWrites` counts what an entry holds: rows, open scans and replies. The count follows from the log and the rows alone, so it is the same
on every replica. At 4 MiB the entry is full. Its remaining commands have no effect, and the leader proposes them again, in smaller entries.
Rows that are read after that are not kept. The commands above ask `Table.isEntryFull` between their steps, and their senders go on from
where they stopped. A split leaves the intents to expire. Ticks, the catalog, the map and the outbox's other commands were bounded already.

We also read each command for inputs that make it throw, and found none that a client chooses. The map's machine did throw for a node's id or
address that does not parse, or that parses but cannot be read back. It now refuses those. We did not catch exceptions in general: one that
only some replicas meet would then part them in silence.

## Test

`StateTest`, `ProposerTest`, `LargeRecordsTest`, `OutboxTest`, `WriteOnceTest`, `ObjectMachineTest`, `PerKeyWriteBatcherTest` and `MapMachineTest` each have
cases that were seen to fail without the fix. In the first reproduction, all three nodes
lived through six bursts.

## Cost

Replies and some commands have new fields. A burst of commands with large rows takes more entries, and the commands behind it wait for those.

## What was tried against it

A second reader checked that deferred commands are a suffix of their entry, that they return to the queue only once it has been applied, that
no machine has a cache which could change the count, and that a partly raised mark forgets nothing early. None of that failed, by reading. After a
partial `Match`, later events can be matched before the rest, but unmatched events have no promised order.
`ProposerTest` gained a case for a leader that is deposed between the two entries.
