# Thirty calls of 200 writes were all accepted, and all timed out half done

> Bug, [invocations](areas/invocations.md).

## How it showed

Seven nodes shared eight cores, without any fault. One call of 200 writes took 7 to 8.6 s. Thirty at once were all accepted, and each failed as `timed_out` after about 100 writes. So did 53 calls of 40 writes.

## Cause

The cores were full: the nodes used 175 s of CPU time in 23 s. A profile showed no lock and no hot method, and all six storage nodes were equally busy. Each write is two commits, and the cluster made 120 to 170 a second,
which the calls shared evenly. Finishing half of them would have been possible, but all advanced together.

They were let begin because admission went by how often a function's *last* calls wrote, and by bursts of over ten at one gateway. This function usually wrote little, and each gateway saw four.

## Fix

**None: one was built, and undone.** A gate let a call begin to write only when its node had room for all of its writes, as counted by a dry run. Calls that waited got 429 after 3 s, or, if they were accepted already, failed without a write.
On the case above it left none half done: 9 succeeded, 19 were refused and 2 failed untouched.

## What was tried against it

A second reader ran four bursts on seven nodes and eight cores, once without the gate and once with it. The second burst meets a kill, and the third a split and a pause. The figures are succeeded, refused and failed.

| Burst | Without the gate | With it |
|---|---|---|
| 150 of 40 writes | 150, 0, 0 | 39, 89, 22 |
| 30 of 200 | 0, 0, 30 | 7, 18, 5 |
| 300 of 20 | 229, 71, 0 | 101, 168, 31 |
| 80 of 60 | 80, 0, 0 | 27, 53, 0 |

So it failed accepted calls in bursts that the cluster carries whole without it. On cores that a second cluster shared, it also left seven calls half done, since every idle node lets one begin.

## Test

`InvocationAdmissionTest.aBurstOfCallsThatWriteOftenIsRefusedThoughEachGatewaySeesFew` is expected to fail. It shows the admission at one gateway, and not the timeouts.

## Cost

None.
