# A deploying key reached functions that it may not invoke

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of workflows deployed code under its own prefix, which the owner's trigger ran. That code called a function that has a secret.

## Cause

A deployment was checked for its objects, but could call every function that its caller could.

## Fix

A version keeps its deployer's list of functions, and its own name. A rollback or a restore keeps the list that the version had.

## Test

`WorkflowsTest.aDeploymentCallsNoFunctionThatItsDeployerCannotWhoeverRunsIt`.

## Cost

A key that deploys workflows needs `invoke` for their children. A version from V51 does not say who deployed it, and keeps every function until it is deployed again.
