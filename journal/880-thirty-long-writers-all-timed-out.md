# Thirty calls of 200 writes were all accepted, and all timed out half done

## How it showed

Seven nodes shared eight cores, without any fault. One call of 200 writes took 7 to 8.6 s. Thirty at once were all accepted, and each failed as `timed_out` after about 100 writes. So did 53 calls of 40 writes.

## Cause

The cores were full: the nodes used 175 s of CPU time in 23 s. A profile showed no lock and no hot method, and all six storage nodes were equally busy. Each write is two commits, and the cluster made 120 to 170 a second,
which the calls shared evenly. Finishing half of them would have been possible, but all advanced together.

They were let begin because admission went by how often a function's *last* calls wrote, and by bursts of over ten at one gateway. This function usually wrote little, and each gateway saw four.

## Fix

A call begins to write only when its node has room for all of its writes (`WriteGate`, `WriteBudget`). The room is what the calls that have begun make in 8 s, and a dry run counts the writes when room is short.
A call that waits defers its acceptance, and gets 429 after 3 s. One that is accepted already waits while it can expect to end in time, and then fails without a write. That failure is a step at its home, so it cannot cut off a rival attempt that has begun.
Such failures no longer teach a gateway that the function writes little. [The rule](../docs/load.md#one-admission-point) is in the documents.

What failed on the way:

- Failing short accepted calls by the forecast broke `OverloadTest`. Those now never wait.
- A count that stopped by the clock took long calls for short ones under overload, and 350 of 600 were left half done. It now stops by the work that it has seen.
- Without `BurstGate`, 541 of 600 were accepted before they reached their first writes, and failed untouched. So it stays.

**Still open:** a node knows only of the calls that it has let begin, and an idle one must let one begin. With seven nodes on about four cores, where one call alone took 17.6 s, seven began and none ended.
Only a budget for the whole cluster could prevent that, and one was not built. Nor does the count see writes that follow a first write and then long work, and a node with room for many calls of 200 writes lets them begin uncounted.

## Test

`WriteGateTest` and `WriteBudgetTest`. With the gate letting everything through, seven of the ten cases of the first fail. `WriteBudgetTest.nodesThatShareTheirCoresBeginNoMoreThanTheyCanEndTogether` is expected to fail, and is only a model.

The first reproduction could not be repeated on eight free cores. These runs had four nodes on six cores that other work shared, with the C1 compiler only, and one call of 100 writes alone took 5 to 7 s.
Some are from before the last changes.

| Burst | Succeeded | Refused | Failed untouched | Half done |
|---|---|---|---|---|
| 30 of 200 writes, two runs | 8, 4 | 20, 21 | 2, 5 | 0, 0 |
| 150 of 40 | 54 | 96 | 0 | 0 |
| 100 of 100, which compute first | 14 | 67 | 19 | 0 |
| 600 of 100, on new nodes beside a build | 1 | 357 | 234 | 8 |

## Cost

While others write on its node, a call may be run dry from its first write on, for up to 250 ms of CPU time and 1 MiB of reads, and a long one twice. The effect on peak throughput was not measured.
A call that takes over 6 s alone is its node's only long writer, even if the cluster could carry more, and the others get 429. An attempt that moves after its first write sends one more message for each write.
A continuation's luggage has two new fields.
