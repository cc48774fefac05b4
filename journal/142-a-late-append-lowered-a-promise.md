# A late append lowered what a replica told its witnesses

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading. After a late copy of an old append, a replica told its witnesses that it had acknowledged less than it had. An older disk could then have passed.

## Cause

`Standing` kept the position of whichever append came last.

## Fix

It keeps the greater position.

## Test

`LateMessagesTest.aLateCopyOfAnAppendTakesBackNeitherAMoveNorAnAcknowledgement`. On a3979d73's classes the position fell from 9 to 3.

## Cost

None.

## What was tried against it

A second reader followed the position into the witnesses' records, which also keep the greater one. Nothing was run.
