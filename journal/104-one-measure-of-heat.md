# One measure of heat, and one way to coalesce requests

> Decision, [load](areas/load.md). How many counters of heat, and ways to coalesce requests, are needed? One of each.

## Heat

Three classes counted how much an object was wanted: a gateway's reads, a holder's look-ups, and a cache's readings. Their thresholds were 3, 20,
25 and 500 a second. Admission looked for a hot key's name in the raw text of the arguments, and so missed `\u00e9` and `\/`.

`ObjectHeat` is now the only one. It counts opens, here and at the holders, with a mean life of one second, and has one threshold: 20 a second.
A count needs no window to fill, so a surge is hot after its twentieth open. [Placement](../docs/placement.md#hot-objects) lists who uses it.

| Before | Now |
|---|---|
| A pull's cost was shared from 3 reads a second | It is divided by the last second's opens here, with no threshold |
| The cache had a second, short memory for surges, with five constants | A hot file is worth what its rate would add up to |
| Holders were believed from 25 a second, and look-ups were spread from 500 | Both from 20 |
| The key was searched for as text | The arguments are parsed, and each string is tried as a name or as a path |

The cache keeps its own count of readings over two minutes. That is a replacement policy for files that are not hot, and measures bytes and not opens.
`Tracker`, which the review listed with the counters, counts nothing: it builds the tree along which copies spread, and it stays.

A call that computes its key, or finds it in another object, is not recognised before it runs. It belongs to its function's flow.

With their users in the store, these classes went from 700 lines and 32 constants to 653 and 18. A part of that was admission's, and moved.

## Coalescing

Three classes each kept one operation in flight and had later callers share the next. We took each use out in turn, with a switch that was
not committed, in the lab of [entry 105](105-viral-rows-before-and-after.md). The figure is calls a second in a closed loop, and each row is one machine.

| Taken out | Load | With it | Without | Verdict |
|---|---|---|---|---|
| Coalescing look-ups of one key | `ranges` | 1,485 | 1,139 | Kept |
| | | 1,989 | 1,669 | |
| | | 1,683 | 897 | |
| | `outputs` | 2,330 and 1,910 | 2,547, 2,198 and 2,203 | |
| Coalescing read barriers | `outputs` | 2,330 | 1,817 | Kept |
| Batching writes of one key | `identical --plain-keys` | 1,430, and 96% of 1,500 a second on time | 1,172, and 87% | Kept |
| Deduplicating content | `outputs` | 1,829 | 1,638 | Kept |

We had expected to delete at least one. Runs of one build on one machine differ by a fifth, so only the first verdict rests on more than a hint,
and `outputs` was a little faster without it. Deduplication matters more than its row shows, since that lab has twice the uplink for each core that the reference lab has.

The uses that are kept are all one class now, `RequestCoalescer`. With the batching of writes and the deduplication, that is 263 lines where there were 387,
with the same 5 constants. `TrustedLookUps` had already gone with [the catalog](../docs/architecture.md#the-catalog).
