# A sound candidate never waited for a slow disk's vote

> Bug, [load](areas/load.md).

## How it showed

The author of [entry 1081](1081-a-slow-candidate-was-never-elected.md) found it by reading. A fixer staged it: nobody was elected within 60 s.

## Cause

The third holder answered, and so seemed to make a majority, but it refused its vote and the leader's entries. So the candidate waited only a second for the slow vote, and its call for it only three.
A first fix that waited longer showed a third cause: once elected, it stepped down after 1.3 s without the slow disk's answer.

## Fix

From its second round on, a candidate waits 10 s if any voter has a slow disk, and so does every call for such a vote. Waiting from the start would have held up split votes between two sound nodes.
A leader waits 5 s for a slow follower if the others have acknowledged nothing in its term. Only timers change, and neither votes nor commits rely on them.

That entry's long outage is **still open**. In one process, with the longest log on the slow disk, the shard served after 17 s with syncs of 2 s, where it had not within 60 s. With 2.7 s it had a leader after 19 s,
but confirmed no write within 3 s. With 3.2 s nobody led within 60 s, before or after. Each is one run, and we did not find what holds up the last.

## Test

`SlowDisksTest.aSoundDiskIsElectedAndServesThoughTheThirdHolderSeemsWellAndRefusesIt` timed out without the leader's wait, and earlier forms of it without each of the other two.
`aShardWhoseSlowDiskHasTheLongestLogServesSoonAfterItsLeaderStalls` shows the outage, and is expected to fail.

## Cost

Sound nodes that split their votes twice beside a slow disk can wait 10 s for the next round. A leader that reaches only a slow follower steps down after 5 s, and not 1.3.

## What was tried against it

A tester gave one of three real nodes syncs of 1.2 s, and paused each of the others in turn, under load. Nothing was lost or stale.
But with this change and without it, writes to twelve keys had not all succeeded when the pause ended after 50 s. The cause was not found.
