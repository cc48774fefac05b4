# What the fixes cost invocations

> Bug, [testing](areas/testing.md).

This is no bug, but the price of all the fixes from a3979d73 to f3e4b4e0 together. Each commit ran three times, in turn, on a quiet machine of 32 cores, and nothing was tuned.

```sh
./driftwood bench media --short --unshaped --uncapped --storage 4 --compute 0 --cores 6 --objects 40 --seed 7101 \
  --warm-up 40 --probes 2 --probe 4 --measure 8 --rows quiet,goodput
```

| | Before | After |
|---|---|---|
| Calls on time, a second | 346, 364, 372 | 279, 299, 321 |
| Calls a second when saturated | 333, 343, 358 | 267, 282, 319 |
| Median wait at low load, ms | 35.6, 36.6, 33.0 | 46.8, 43.6, 38.9 |

By the medians, goodput fell by 18% and the wait rose by 22%. A call's CPU time rose from 70 to 86 ms, and the function's own part from 57 to 64. Which fixes cause that is not known.

This is not the reference lab. The runs were short and the nodes still warming up. Five of the six reached the search's ceiling, so their goodput is a lower bound.

The same command later compared a3979d73 with f60ad1e7, which has more fixes. Calls on time were 352, 375 and 304 a second before, and 320, 242 and 317 after, which is 10% fewer by the medians. The waits were 36.5, 31.9 and 43.1 ms
before, and 38.0, 38.3 and 40.1 after. The host took CPU time from the slowest run on each side, and the ranges overlap, so this shows no further cost and no gain. No output was wrong.

At d7129174 they were 312, 309 and 224 a second, against 326, 352 and 321, which is 5% fewer by the medians. The waits were 40.2, 42.4 and 53.1 ms, against 38.9, 35.0 and 40.2. The host took CPU time from the slowest run.

`./driftwood bench store --seed 7102` compared a3979d73 with a1620a60 in the same way. It does not measure small writes, which [take twice as long](151-a-recent-copy-passed-across-a-reboot.md#cost).

| | Before | After |
|---|---|---|
| Large reads, over nginx | 69%, 75%, 80% | 90%, 79%, 80% |
| From a leader's death until writes resume, at worst of six, s | 0.5, 0.5, 0.5 | 0.6, 0.8, 0.6 |
| An idle node's share of a core. The goal is under 5% | 4.3%, 3.8%, 3.7% | 4.5%, **5.4%**, 4.4% |
| 64 uploads of 60 MiB at once, s | 24.5, 31.3, 25.9 | 26.1, 30.5, 28.2 |

In an earlier comparison, 64 uploads of 60 MiB at once took 22.7 to 24.8 s before, and 23.3, 24.1 and 63.7 s at 88e55d27. The slow one was not explained.
