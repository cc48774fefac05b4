# Many successors could outlast the hold on replaced versions (open, and not seen on real nodes)

> Bug, [invocations](areas/invocations.md).

## How it showed

A tester of the core found it by reading. Two runs on five nodes did not show it. With one trigger whose write needed the dead shard, only 16 invocations had begun after 133 s. With eight whose read needed it, 69 had after 75 s.
The one trigger that was watched had no failure afterwards. No run had an outage of ten minutes, in which more could gather.

## Cause

Replaced versions are [held until a minute after an outage](765-a-long-outage-outlasts-what-an-invocation-read.md). But a trigger may have 1,000 successors waiting in one home, which resumes 16 at a time.

## Fix

None. A hold that lasts as long again as the outage would not do: a node that has restarted does not know how long that was, and soon leads shards again. The roll call would have to ask every home whether successors wait, which changes
a protocol, and was too large a change for a failure that nobody has seen.

## Test

`RecentOutagesTest.theSuccessorsThatALongOneHasLeftAllHaveTheirTurn` is expected to fail. It shows only that the hold is shorter than such a queue, and runs no invocation.

## Cost

None.
