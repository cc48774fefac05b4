# Readers who wait together share a read

> Decision, [store](areas/store.md).

## The problem

Saturated nodes of six cores left 10% to 14% of them idle in the reference mix, and a call read 8.1 MiB from disk. [1882](1882-why-a-call-seemed-to-read-twice-as-much.md) found
no waste, since it looked at each call alone. A trace of turns showed 1.6 long turns a call, where one would do.

Calls that queue for the same photo shared its frames only until the first of them had passed. The frame then counted as read, and a small cache dropped it. Each of the others lost its
turn at that frame, read it again, and queued again.

## The rule

A leg that begins to read counts itself on the frames that are there, and a frame stays unread until that many have passed it, or for 2 s as before. Nothing is kept for a reader
who has not arrived: with one client, a call still read 7.8 MiB.

## Numbers

One node of six cores had 3 MiB of cache and 24 clients, in the reference mix on 40 objects. The rules were switched on the running node, for two turns of 4 s each. The machine was busy, and
other work may have taken some of the idle time. Each row after the second adds one thing to it.

| | Calls a second | Guest ms | MiB from disk | Switches | Idle |
|---|---|---|---|---|---|
| Before | 91, 101 | 43.5, 42.9 | 8.7, 8.6 | 91, 86 | 6%, 5% |
| **Frames wait for all their readers** | 106, 112 | 41.0, 41.2 | 3.3, 3.2 | 71, 71 | 3%, 2% |
| A turn begins on a core that has no other | 106, 106 | 42.7, 42.6 | | | 2%, 2% |
| It checks that at each read | 94, 104 | 46.2, 42.4 | | | 1%, 1% |
| It is pinned there | 105, 115 | 42.3, 40.8 | | | 1%, 1% |
| Seven turns run on the six cores | 95, 101 | 46.4, 46.2 | | | 1%, 2% |
| Nine do | 113, 91 | 41.6, 48.2 | | | 1%, 3% |

The gain needs calls that wait for one object on one node. So it is largest with a small corpus and few nodes, and with a vast corpus only hot objects have it.

## What lost

With six guests runnable, two were on one core in nearly half of all samples, so I expected most from pinning. Once turns were no longer broken off it gained a percent of idle time. And any thread
that a pinned guest happens to start would inherit its one core. Those trials were patches of a few lines, and are not in the history.
