# A gateway's slow clock failed new calls after a restart

> Bug, [invocations](areas/invocations.md).

## How it showed

By an attack on [journal 509](509-cold-nodes-end-invocations-late.md), on a fake clock. A restarted home took 20 s to elect a leader. A call that it accepted a second later, from a gateway whose clock was an hour slow, was failed
as `timed_out` within two seconds, after its first write.

## Cause

For 5 s after the log first moved, `Backlog` took any invocation whose send time was before the node's start for an old one, and charged it for the election.

## Fix

A leader has replayed the whole log. So whatever has a later sequence number than the first that it sees as leader is new, whatever its time says. Only what is accepted in the 0.2 s before that look, or
seen by a follower that takes the lead soon after, still goes by the clock.

## Test

`SlowShardsTest.norForANewOneWhoseGatewayHasASlowClock` was seen to fail without the fix.

## Cost

None.

## What was tried against it

A second reader read it, and found that the new condition only takes invocations out of the backlog, so it fails none sooner.
