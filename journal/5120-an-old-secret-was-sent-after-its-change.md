# A secret's old value was sent after its change had returned

> Bug, [invocations](areas/invocations.md).

## How it showed

An outside test of workflows changed a secret while a node waited for a connection. The old value went out 1.1 s later.

## Cause

Headers were filled in before the wait.

## Fix

They are filled in again once the connection stands, for fetches and for requests after a commit.

## Test

`FetchSenderTest.aSecretThatChangesWhileTheConnectionIsMadeIsSentWithItsNewValue`.

## Cost

One more look at the local catalog for each secret.
