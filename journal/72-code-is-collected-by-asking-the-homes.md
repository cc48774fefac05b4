# Code is collected by asking the homes

> Decision, [continuations](areas/continuations.md). When may old code be deleted? Once no name points at it, and no home has an invocation that runs it.

## The problem

Functions could not be deleted, and every module that had ever been deployed stayed in the store. Nodes kept them loaded too: the cache
weighed only their bytes, and a run with small modules grew by about 2 MiB for each. But an accepted invocation must be able to run
again, and one that waits for a dead shard can need its code after any length of time.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep old code for a fixed time | No time is long enough, and a day of redeployments is a lot of disk |
| Count references in the catalog | Two more commits for every invocation, in one group |
| **Ask every home which modules its unfinished invocations run** | Kept. It costs nothing until there is something to collect, and then one query for each shard |

## The race that is left to a clock

A gateway resolves a name, and has the invocation accepted a moment later. If it is paused in between, the homes can all be asked
before the invocation exists. A fence in each home's log would close that without a clock, but each home would have to remember
every collected module. So a send is refused unless it is proposed within 15 s of resolving its name, by the gateway's monotonic
clock, and the collector waits 30 s. A process that is stopped for longer than that in the microseconds between that check and the proposal could
still have an invocation accepted without code. It would end as `timed_out`, having written nothing.

Our first rule gave a module a new revision only when a name began to point at it. A copy of the catalog is not a snapshot of one moment,
so the collector could see that revision before it saw the name, and begin the 30 s too early. A name that stops pointing at a module now
renews its revision as well. `CodeCollector` has the whole argument.

## What it costs

While one shard has no majority, nothing is collected. Builds for an engine that no node runs any more stay until their module goes.
Two copies of code on three replicas each are six times its size, for each of two engines.
