# A run that kills its node before it is accepted is not counted

> Bug, [invocations](areas/invocations.md).

## How it showed

By reading ([journal 35](35-acceptance-rides-with-the-first-step.md)), and now in the simulator: resends of one id, whose function kills its node, kill more nodes than it has attempts. No way for a function to do that is known.

## Cause

A gateway starts the function before it asks home, so that the acceptance can share a commit with the first step. Nothing records that run.

## Fix

**It is open. A fix was built, and was not kept.**

A send that dies with its node leaves no trace but what was saved before it ran, and no gateway can tell a first send from a resend. So any bound needs a commit before *every* run of an id that a client can send again.
Accepting first is such a commit, but would end the refusal of calls that need a dead shard or an overloaded disk, which only running them reveals.

The attempt therefore gave home a command that notes an id's one early run, in a table of fixed size. A send that finds the note, or a record, is accepted first. A refusal removes the note with a second command.
With it `DeadlyFunctionTest` passed. But:

- The common call took two commands and not one: 80 for the 40 routed calls of `OneEntryTest`, and 160 for the plain ones.
- Each refusal for a dead shard or an overloaded disk took two commands and not none, so refusing would add to the load that it is meant to shed. That was not measured.
- `SimulationTest` failed. With seed 647 of `LONG_OUTAGE`, an invocation that had written ended as `timed_out` once its shards were back. That turned out to be [an older bug](763-a-failed-condition-counted-as-a-write.md), which the new schedule had only brought out.

That is worse than the bug, which needs a function that kills nodes, and whose caller could as well take a new id each time.

Two cheaper notes were thought through, and not built. One in the gateway's own folder bounds the kills only by the number of nodes. One in its peers' memory is lost to the very kills that it counts.
Speed is also not the log's only cost: a send must be proposed within 5 s, so a commit before its run would halve the slowest disk on which calls are accepted.

## Test

`DeadlyFunctionTest` is expected to fail.

## Cost

None.
