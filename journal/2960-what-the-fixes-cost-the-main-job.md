# What the fixes cost the main job

> Decision, [testing](areas/testing.md).

Each fix's entry has its own cost. This is their sum on the reference mix of media calls, against 8f5e50d5, which has the same features and none of the fixes from [2200](2200-the-sdk-overtook-open-files.md) on.

The commits ran alternately, three times each, on a machine of 32 cores (AMD EPYC) that ran nothing else. The nodes were still warming up in every run.

```sh
./driftwood bench media --short --seed 8101 --unshaped --uncapped --storage 4 --compute 0 --cores 6 --objects 40 \
  --warm-up 40 --probes 3 --probe 4 --measure 8 --rows outside,goodput
```

| | 8f5e50d5 | 8d079302 |
|---|---|---|
| Goodput a second | 469, 522, 492 | 450, 551, 500 |
| Saturated | 415, 491, 512 | 493, 538, 492 |
| Share of CPU outside `cpu_micros` | 23.5%, 23.7%, 23.4% | 25.0%, 25.4%, 25.2% |
| Requests between nodes for a call | 5.5, 5.5, 5.6 | 6.0, 6.2, 6.2 |
| Context switches for a call | 118, 118, 118 | 124, 123, 124 |

No output was wrong, and no call failed. The runs differ too much to show a change in goodput. The platform's share of the CPU rose by 1.7 points, which suggests a cost of about 2%.
A call asks for 0.5 more terms (`raft.term`) and makes 0.1 more queries. We did not trace those to single fixes.

## With the later fixes

The same comparison, with the fixes from 2800 to 3170 as well.

| | 8f5e50d5 | b56e8984 |
|---|---|---|
| Goodput a second | 463, 517, 498 | 425, 471, 433 |
| Saturated | 491, 487, 514 | 379, 463, 413 |
| Share of CPU outside `cpu_micros` | 23.7%, 22.6%, 24.1% | 29.4%, 29.7%, 30.0% |
| Requests between nodes for a call | 5.4, 5.4, 5.5 | 9.9, 9.8, 9.8 |
| Context switches for a call | 117, 118, 118 | 184, 187, 184 |

No output was wrong, and no call failed. The median goodput fell by 13%, and each run was below the one beside it. We did not trace that to single fixes.
The likeliest is the count of early runs, which adds a command to each call that names its id.
