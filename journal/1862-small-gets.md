# Small GETs

> Decision, [clients](areas/clients.md).

## The problem

A small GET cost 250 µs on four nodes, where the aim is 67. In a profile, with 128 clients and objects of 1 KiB:

| Share | What | Change |
|---|---|---|
| About a third | 0.66 requests to confirm terms, one for each group's round, each with two threads. A follower's also woke an appender | One call at a time to each peer, for all groups, answered on the event loop. An appender is woken only if its follower lacks the entry |
| A quarter | Three reads of RocksDB, on a thread of their own in case the disk stalled | A ring of recent rows, off the heap. A query that finds all of its rows there stays on its caller's thread |
| A sixth | The response went through the event loop, and its thread slept meanwhile | A response of one piece is written by its own thread. So are 304s, answers to `HEAD` and renditions of one piece |

## Numbers

GETs of 10 KB for each second of the nodes' CPU, from `wrk` with 128 connections, on a busy machine. Each node had one core and the default memory. The three changes were not timed apart.

| | Before | After |
|---|---|---|
| One node, 2,000 keys, side by side | 5,940, 6,677 | 6,919, 7,859 |
| The same with 500 keys, which fit in the ring | 6,540, 6,348 | 7,816, 8,613 |
| Four nodes, 2,000 keys. The first figures are of 1 KiB, from another client and an hour earlier | 4,000, 3,650 | 6,318, 6,509 |

**The aim of 15,000 is missed.** With all rows in memory, a third of what is left is the kernel's. The rest is spread over routing, authentication, the look-up's messages and headers, with no method above 4%.

## What failed

The ring first had one monitor. When its holder lost the core, the virtual threads queued behind it and were then woken one by one, which cost 8% and all of the gain. Readers now take no lock, and a writer that finds it taken keeps nothing.

## Not built

- **The handler on the event loop.** The hand-over and the loop's sleeps are about a tenth. A node that has peers must still wait for a round trip, and so let go of the thread.
- **Whole responses kept by request.** That could reach the aim. But each would have to be checked against the key's rights, the bucket's rules and the object's row, and a slip would serve what a client may no longer read.
