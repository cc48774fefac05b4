# One witness cannot clear a disk

> Decision, [replication](areas/replication.md). May one witness clear a restarted disk? No longer. A write quorum must answer, and a late witness still refuses an old copy.

## The problem

A witness that was paused or cut off for a node's last seconds could still give a proof of downtime. If those who knew better were silent at the start, it cleared an old copy by
itself. The copy then raised its counter past the evidence, so they confirmed its rounds when they returned. [That happened](77-the-simulator-runs-the-witnesses.md#a-review-of-the-corrections) to 285 of
45,194 restored disks in a workload that aims at it, and it can lose a saved write.

## The choice

1. **A testimony names its process and the counter that it started from.** A witness that remembers a higher counter from another process refuses it, and the node retires.
2. **A proof counts only with a write quorum of answers.** The node needs that many for a lease anyway, so this costs no availability. Without it, a second restart would hide the evidence again.
3. **A round that any possible prover has missed goes to everybody.** We nearly left this out. With [few witnesses needed out of many](92-running-nodes-come-first.md), most are on
   standby and know nothing of the last rounds, so one of them could have made up the write quorum. Without this rule, 14 of 800 simulated runs let an old disk vote.

A copy now passes only if every witness that answers, and at least a write quorum, was out of touch in the node's last 4 s.

## Why that much remains

Take a node that is cut off from one group of its witnesses, runs for a second with the rest, and is killed. It is restored, and can then reach only the first group. To them that is the
same as a process that was killed together with the rest, and it must start, or three nodes could not come back in turn as `BareMajorityTest` has them do.
Shortening the 4 s would narrow this, but a witness on a busy machine would then lose its proof, and a restart would wait for an operator.

## The checks

The simulator had excused a lost promise if any machine at all had been in trouble. Now it does so only if as many as a write quorum were, and it fails if an old disk goes on after hearing from a witness that
knows better. A quarter of its runs begin by cutting off the best informed witness, and leave the restored disk to that one and the least informed.
`WitnessProtocolTest` scripts each of the three rules. The second has only that test: with the first in place, the simulator did not miss it in 1,000 runs.
