# Children's results within their limit failed for good

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of workflows had 100 children print 210,000 bytes of JSON, and got `workflow_limit`.

## Cause

The results were counted after they had been escaped for the parent's arguments.

## Fix

They are counted as printed, apart from failures. One whose escapes would be longer than Base64 travels in that.

## What else was considered

A field of bytes in the request. Unlike the arguments, it would travel with every continuation and stay in every record.

## Test

`WorkflowDispatcherTest.resultsCountAsTheyWerePrinted`.

## Cost

A step's arguments can reach about 530 KiB.
