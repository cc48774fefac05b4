# An outside check of vectors, state transfer and witnesses

> Decision, [testing](areas/testing.md).

## Problem

SIMD, states that travel as files, blob files, direct reads, turns by age and cheaper witnesses all guard the sandbox or saved data.
Somebody who wrote none of them tested them.

## The sandbox

No fault was found. `RangeChecksTest` works out from the specification what must trap. It was not tried against a check broken on purpose.
Thirteen oversized or invalid modules each ran, trapped or were refused with a reason. One of 2 MB with 100,000 distinct shuffles took 178 s on a
busy machine before the limit on compiling refused it. Vectors in 200 nested frames gave the same bits with and without 201 moves.

## The promises

A checker that knows only the HTTP API recorded what clients saw while seven nodes failed under load. Each run had a new seed, and none was repeated.
Other work kept the cores 61 to 100% busy. Above 90% the checker does not judge whether an outage delays other shards' calls.

| Scenario | Runs while the code changed | Runs on the final code | Broken |
|---|---|---|---|
| An empty disk | 2 | | |
| An old copy of a disk | 2 | 1 | |
| A copy that is seconds old | 3 | 1 | |
| An old copy whose blob files have rotted | 1 | | |
| A shard's three disks are wiped in turn, and senders and receivers of states are killed | 1 | 1 | |
| Overlapping short faults | | 1 | |
| Kills, pauses, splits, a drain, a long absence, a slow disk, the catalog, repeated outages | 1 each | | |
| A restart without two nodes, or without a rack | 1 each | | |
| An island of two | 1 | | One outcome took 46 s, which is [the known limit](92-running-nodes-come-first.md) |

No run lost a saved write or gave a wrong answer. Overload, the scenario of cuts and a plain restart of all nodes were not run. Nor were power cuts,
since the nodes share one disk.

## Found by reading

A node whose clock was far behind dated new objects in the past, so a lifecycle rule would have deleted them. The first fix still trusted that clock
if no other node answered within a second. Entry 1623 has the fix. Neither case was run on a cluster.

## A wrong guess

Witnesses' records now stay open, so I expected a node whose folder is deleted under it to go on confirming writes. In two trials it stopped within 4 s, as before.

## Replaced tests

They are as strict as the old ones, but for turns. No replacement asserts that a waiter which is cancelled or dies leaves no reservation in its shard,
or that one key's pace says nothing of another's.
