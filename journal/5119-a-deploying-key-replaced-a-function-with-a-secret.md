# A deploying key could replace or delete a function that had a secret

> Bug, [invocations](areas/invocations.md).

## How it showed

A review of the known limits found it in the manual.

## Cause

Only the new version was checked.

## Fix

A name that has an origin or a secret is replaced, rolled back or deleted only by the owner.

## Test

`OutsideCallsTest.onlyTheOwnerChoosesCodeThatHasAGrantAndOnlyForAListedHost`.

## Cost

A delete checks just before its transaction, so it can still take a version that the owner deploys in that moment.
