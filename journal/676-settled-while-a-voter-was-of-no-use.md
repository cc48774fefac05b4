# The status said "settled" while a voter was of no use

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the operator's tools froze one disk of three. The status said `settled` and `up` for 80 s, and stopping another node, as that allows, stopped all writes.
A tester of the store saw the same while a replica was [being sent snapshots](675-a-replica-was-sent-snapshots-for-ever.md).

## Cause

The roll call asked each node only about itself, and a follower cannot know that it lags. No news also counted as good news: without a roll call, nobody was behind.

The author's first fix then failed `ReplacementTest` and `PowerCutTest`, which showed a third cause. A node outside the map's group asked whichever leader it had last heard of, if any.
A former leader answered that nobody was absent. The check for outages that holds back the collection of replaced files used the same answer.

## Fix

Each leader names the voters that have not answered for 5 s, or take longer than that to get what was committed (`Pace`). That is a time and not a number of entries, so it does not grow with the load.
A node whose lease has lapsed says that it is behind. `settled` also needs a roll call that has reached every member, none of which lacks a leader. Only the map's leader gives out the roll call, and a node that is refused looks for the leader.

## Test

`SettledTest` cuts two holders off from each other, but not from the map's leader. Without the fix the status stayed `settled`. `LaggingVotersTest` checks what a node reports, and each of its tests timed out when that report was left empty.

## Cost

Three new fields between nodes. After each election in the map's group, `settled` is false until the roll has been called once: a second or two, and 40 s among 600 nodes.
Nodes that lead a voter which is behind are called every second. A new fault still takes about 6 s to show, and longer in a large cluster.

## What was tried against it

On three storage nodes, `settled` was true in all 122 looks, idle and under light load with a compute node dead. A tester then killed, stopped, paused or emptied a node seven times, each as soon as any status said `settled`.
No saved object was lost. One of the seven was followed by a 504, while the machine was overloaded. No large cluster was tried.
