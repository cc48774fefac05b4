# Cold nodes accepted far more than they could finish (partly mended)

> Bug, [load](areas/load.md).

## How it showed

`./driftwood chaos --seed 514 --storage 9` killed ten nodes that shared eight cores. In the 20 s after their elections, about three calls a second succeeded and commits took seconds, but calls were still accepted.
It broke FINISHED 48 times, ANSWER 3 times, and PROGRESS.

## Cause

By reading. An async call leaves the slow start's count as soon as it is accepted. The check for calls that write often goes by their last endings, and a cold node has seen none. `BacklogLimiter` does apply, but allows four for each flow at each
gateway, which here was over 300 in all.

## Fix

While a cold node lags by 100 ms or more, it has only four calls unfinished, of all flows together. A dead shard adds nothing to that lag, so it shuts out no calls to healthy ones.

## Test

`BacklogLimiterTest.aColdNodeThatLagsFarTakesFewOfAllFlowsTogetherUntilItHasCaughtUp`, which fails without the fix. Run again, the campaign broke FINISHED 25 times, ANSWER 3 times, and PROGRESS.

## Cost

More 429s in the first minute on crowded cores. Calls that wait for one lock show no lag, so [that case](580-new-calls-competed-with-those-from-before-a-restart.md) is still open.

## What was tried against it

A second reader checked that a new cluster is spared, since a node that finds no functions skips its slow start. Calls that are stuck at a dead shard do count among the four, for at least 10 s, but only while the node lags for another reason.
