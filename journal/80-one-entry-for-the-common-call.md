# One entry for the common call

> Decision, [invocations](areas/invocations.md). Can a call be one commit and not three? Yes, if its id is routed to its output.

## The problem

A third of all CPU was spent outside functions, and [a profile](61-where-a-media-calls-time-goes.md) found no hot spot. The cost is
threads being woken, about 0.1 ms each, so the only cure is fewer steps. A thumbnail made three log entries in two shards: its
acceptance with its intent, its write, and its outcome.

A stand-in that made the commits of a one-entry design, and kept no record, was measured first on nodes of 8 cores. It took a call from
2.96 entries to 1.00, from 13.5 requests to 7.0, and from 14.7 ms of CPU outside the function to 9.6. Three other consensus libraries
would have saved another 0.8 to 1.7 ms, and one of those broke safety in simulation, so Ratis stays.

## The choice

An id may name its home. If that is the hash of the output, the record and the object are in one shard for ever, whatever splits.
The function runs on past a *blind* write, and if it then ends, the write rides in the command that ends the record. `Ledger` has the
safety argument.

The study proposed two new commands, a rule that only first attempts may run ahead, and a new attempt whenever the shortcut failed. Building
it showed that less is needed.

| The study | What was built | Why |
|---|---|---|
| Commands `Whole` and `Last` | One optional field on the existing finish | An acceptance could already carry a finish. The write is safe at any step, and not only the first, so a function's *last* write of several gains too |
| The ledger checks that the key is in its shard | It checks that the key's hash *is* the id's | That cannot change under a split, and the attempt knows beforehand whether to try |
| A refused shortcut starts a new attempt | The same attempt sends an intent and writes as usual | It still has the bytes. Only a write that is then not saved costs an attempt, and that attempt's successor replays, so it never runs ahead |
| A new import | A null pointer for the write's result | Modules and both engines are unchanged |

## What was found on the way

- **A viral output would have filled one shard with records.** 6,000 identical calls a second, all routed to their one output, leave
  500 million records in that shard in a day. So a gateway routes an id only if it has not just seen that output. Clients that make their own
  ids are told so in the documents, and nothing stops them.
- **Reads at hand must not follow a held write in the same turn.** They would join the history's digest before the write's intent, and a
  replay would diverge. This was seen by reading.
- The simulator has a workload for it, with splits, refused writes, a bucket that vanishes, second writes, resends with other arguments and
  ids that are used again after they expire. It catches each of the study's five broken variants within its first 160 seeds.

## What it gained

    ./driftwood bench media --short --warm-up 75 --probes 3 --probe 6 --measure 12 --rows guest,outside,quiet,goodput

The commits before and after took turns, three runs each, on a quiet machine of 32 cores (virtual, AMD EPYC). The later one also has
[forks](81-a-continuation-can-be-resumed-twice.md), and the two changes were not timed apart. None of 204,000 outputs was wrong.

| | Before, 227ca3e | After, 4627fb4 | Aim |
|---|---|---|---|
| Goodput, a second | 249, 258, 239 | 311, 331, 314 | |
| Over the native limit | 60.8%, 55.9%, 55.5% | **70.3%, 70.1%, 66.9%** | 72% |
| CPU outside functions | 31.0%, 30.4%, 29.7% | **24.7%, 27.3%, 25.9%** | 20% |
| The same, in ms a call | 27.9, 24.4, 24.5 | 18.8, 19.5, 19.3 | |
| Median wait over guest CPU, at low load | 1.46, 1.50, 1.47 | **1.31, 1.33, 1.29** | 1.2 |

The median goodput rose by 26%, and **all three aims are missed.** The nodes were still warming up, the page cache was warm, and a run lasted 12 s.

Later, on another machine of that kind, we ran the command once with routed ids (a06022f) and once with `--plain-keys` (its parent).

| | Routed ids | Plain keys |
|---|---|---|
| Goodput, a second, and the native limit | 316 of 428: 73.8% | 305 of 472: **64.7%** |
| CPU outside functions | **28.6%**, 22.9 ms a call | **30.3%**, 24.5 ms a call |
| Median wait over guest CPU, at low load | **1.39** | **1.52** |

That routed run is better than the three above in its share of the native limit, and worse in the other two rows. Plain keys, which
still make three entries, were only 4% behind in calls a second and 1.6 ms a call in CPU. So routing alone may explain much less
than the 26%. One run of each, with different seeds, cannot settle that.

## What it costs

- A plain key still needs three entries. Its home cannot follow its output, or one key with two outputs would make two records and no 409.
- A function must use `dw_put`, or close a file, to gain.
- A write and its outcome now share a fate in time: a function that computes for seconds after a blind write saves it only at its end.
