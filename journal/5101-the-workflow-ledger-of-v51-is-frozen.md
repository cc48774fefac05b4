# The workflow ledger of V51 is kept as it was

> Decision, [invocations](areas/invocations.md).

## The problem

A command that V51 logged must keep its exact effect, faults included, and the mends change about ten of the ledger's rules.

## Choice

`V51WorkflowLedger` applies those commands, and `WorkflowLedger` all others. `WorkflowRules` has what they share. Every new field is absent in old rows, and its absence means the old state.

## What else was considered

Asking for the format at each of those rules. Every later change would then have had to prove that it leaves the old branches alone.

## Test

`WorkflowDispatcherTest.aCommandOfV51KeepsItsEffect` and `whatV51LeftAsleepOrFailedResumesAndIsForgottenInTime`.

## Cost

About 200 lines that resemble the new ledger, until V51's logs need no longer be read.
