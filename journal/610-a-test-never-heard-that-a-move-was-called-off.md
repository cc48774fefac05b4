# A test's map never heard that a move was called off

> Bug, [testing](areas/testing.md).

## How it showed

`RandomFaultsTest` failed once in a run of the suite: with seed 1 its shard had not settled a minute after the faults. Of 24 more runs, one failed in the same way.

## Cause

The test was wrong. In the run that was traced, the shard had the wanted voters and the wanted leader, and the map still named a newcomer. Its move had been called off before any entry named it.
A node's `Reporter` tells the map of that, with the roster's old index. `TestCluster`, which stands in for the map and the reporter, passed on only rosters with a new index.

## Fix

The rule is now `Roster.isNewsTo`, which both use. The test's faults, seeds, limits and checks are unchanged. A shard that does not settle now says what each node holds.

## Test

`NewcomersTest.aBusyGroupGivesUpOnANewcomerThatTakesNothing` forces that order, and now waits for the map to settle. It was seen to fail with the old stand-in.

## Cost

None.

## What was tried against it

A second reader agrees, from the code, that the test was wrong. `Reporter` had this very rule before, and tries it every second. `MapMachine` takes a report with an equal index, and `Group.withVoters` then lets the newcomer go.
The stand-in now applies the same rule at the leader alone, and `settle` asks the same within the same time. It still hears of a new index from any replica, as it did before, which a real map does not.
