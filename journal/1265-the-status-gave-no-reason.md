# The status was "not settled" and gave no reason

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the status noticed by reading that it could print "Not settled: 0 groups miss a node, and 0 are moving" and nothing else.

## Cause

A cluster is also unsettled while a node waits for its witnesses, while not every group is known to have a leader, and just before a move or a split.

## Fix

The command says so. It cannot tell the last two apart, and names both.

## Test

`StatusSummaryTest` failed without the fix.

## Cost

None.
