# Finish rides with home's next entry

> Decision, [invocations](areas/invocations.md).

## The problem

[A plain key's client is answered after two entries](3452-an-answer-after-two-entries.md), but the third was still written, and cost as much as either.

## The options

| Option | Why, or why not |
|---|---|
| The coordinator adds Finish to its own next command for that home | Among hundreds of nodes there is no next command |
| Home's leader asks the key's shard | A query and a timer for each call, in place of one message |
| **The leader keeps the command for up to 0.4 s** (`GroupCalls.proposeAlong`) | At 7.5 entries a second in a shard, 95% find company |

The attempt ends at its answer, so it holds no memory or turn meanwhile, and sends no heartbeat. It stays only if its ending is large, or if home is slow enough to take the silence for a loss.
The wait is left out of `CommandTimes`, which would otherwise take every shard for a slow one.

The plan of such a call may now also wait for company on full cores, as a one-entry commit does, so that a surge of plain ids shares rounds of witnesses.

## What it costs

A look-up or a duplicate that comes straight after the answer would wait for the ride. A look-up therefore sends an empty command, and pays the entry that was saved. An idle shard gains nothing.
A Finish that fails is not sent again: home ends the round 1.5 s later, and look-ups wait for that.
