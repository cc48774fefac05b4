# A cached copy fills as it is read

> Decision, [store](areas/store.md). How do copies of a hot object spread? Down a tree that crosses into each rack once.

## The problem

Three holders cannot serve a viral object, so other nodes need copies: each fetched once, not all from the holders, and
gone again afterwards, with nobody in charge. Some readers want the whole photo, and others 1 MiB of 60.

## Options

These were weighed by argument, and only the last was built.

- **Fetch the whole file in the background.** Readers then either wait for bytes that they do not want, or pull their own
  beside it, over the link that is already the bottleneck.
- **A tree that every node computes from the key.** It needs no messages, but it makes nodes copy what only their
  descendants want, and it knows nothing of racks.
- **A sparse file that reads fill, one fetch for each chunk.** A node asks one holder, once, whom to fetch from. A node
  that is asked for a chunk it lacks fetches it first, so bytes flow down the tree without waiting for whole files.

With 600 nodes in 15 racks, `CopyTreeTest` holds the result to one crossing into each rack without a holder, a depth of
at most 8, and at most 7 nodes under any copy. That is the placement rule alone, not a run of 600 processes.

A copy begins only when a read goes back over a file that has been read at least half through. Copying at the first read
would save one pull of a hot file, and write every cold one to disk. So a hot file is pulled twice in all.

## What went wrong

On real processes a 3 MiB object read ten times was pulled twice *and one chunk more*. A chunk that had been fetched ahead
arrived a moment before the copy was admitted, and was never put in it. Readers now do that.

## Writing the same bytes

A viral thumbnail is also written thousands of times. 64 connections putting 20 KiB to one key through a compute node,
in alternating runs of 6 s on one cluster that was still warming up, with the machine's load average above 100:

| Puts a second | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| All different, so the bytes cross the log | 657 | 1,110 | 1,421 | 1,599 |
| All the same, so a hash does | 2,517 | 3,687 | 6,460 | 6,930 |

Trying the hash first would cost every unique write a round trip. So a node names a hash only once it has seen the same
content twice itself.

## A slow disk

The first detector timed one read in eight. This machine's kernel reads 8 MiB ahead, so on a slow disk most reads hit
the page cache and a few take very long, and sampling misses those. Now any slow read makes the node ask the page cache
about every read for two seconds. With one holder's disk held to 8 MiB/s and 128 MiB read cold through that holder, other
holders served 86 MiB with sampling and 103 MiB without, in one run each.

## The cost

Pulling is not cheap. On the same overloaded machine it took about 3 ms of CPU a MiB at each end. The profile had no one
culprit: waking threads took a fifth to a quarter, and copies most of the rest.
