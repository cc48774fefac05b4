# A newcomer that remembered a later term never joined

> Bug, [replication](areas/replication.md).

## How it showed

A node that had once stood unheard, or whose lost disk turned up after a revival, was wanted again. The leader called it 3,000 times a second, and the shard stayed short of a copy.

## Cause

A removed replica keeps its term, and Ratis ignores the term of a peer that is being caught up.

## Fix

`PausingLeader` steps down for any later term. The next leader is in a term that the newcomer accepts.

## Test

`NewcomersTest.aNewcomerThatRemembersALaterTermJoins`, which was seen to fail on a3979d73's classes.

## Cost

One election in such a move.

## What was tried against it

A second reader found by reading no way for a peer to depose each new leader in turn. Nothing was run.
