# Triggers need no clock, and keep every failure

> Decision, [invocations](areas/invocations.md).

This replaces entries 1046, 1220, 1221 and 1310.

## How it showed

With a broken function and 1,100 uploads to one shard, 1,000 were acted on after the mend and a retry. Nothing named the other 100. And four entries had patched one cause: a node that is cut off
cannot know whether a trigger's prefix has changed, so clocks decided which prefix covered its writes.

## The prefix

| Option | Verdict |
|---|---|
| Every former prefix covers every unmatched event | No clock, but a trigger would act outside its prefix in every later cut |
| Wait until every shard has no unmatched event | A cut-off shard can queue one just after it has answered, and one dead shard blocks the change |
| Refuse every change | Safe, but it also refuses the one change that is harmless |
| **Refuse all but widening** | Chosen. The present prefix then covers all that any earlier one did |

That deletes `MedianClock`, seven bytes of every reply between nodes, and the survey. The cost is a second trigger for whoever moves a prefix.

A V37 cluster may have stopped with an unmatched event under a former prefix. Those prefixes stay in the entry and cover V37's unmatched events whatever their time, and no others. So one
that V37 would have skipped as too late is acted on, and none is lost.

## The failures

Deleting the cap is not enough. One replica may have applied a V37 entry, and dropped a failure, before the upgrade, while another applies it afterwards. Their serials would part at the next retry.

| Option | Verdict |
|---|---|
| A switch in the outbox, which a new leader sets through the log | Failures are still dropped between the election and that command |
| A new field in each command that can fail an event | Writes, matches, rejections and every ending of an invocation would need it |
| **One flag on the log's command, `Table.isCommandFromV37`** | Chosen. It costs two bytes a command, and serves every machine |

Without the cap, a retry of one object's failures would search any number of rows while it holds up the shard's writes. A command now stops after 2,048, and the next one goes on from there.

A listing had no second page, and it merged by the time of writing what each shard had chosen by the time of failing. `FailurePage` now picks by one order in both places, and ends a page where any shard's
answer was cut. Each page reads all of a shard's failures. An index by time would spare that, but would cost every failure a row, and V37's rows a migration.
