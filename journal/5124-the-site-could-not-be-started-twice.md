# The example site could not be started twice

> Bug, [clients](areas/clients.md).

## How it showed

An outside test of the screens started it again in the same folder, and got "made with other credentials". Each try left two more keys.

## Cause

It looked for the grant `gallery-photos`, and the cluster shows `gallery-photos/`. So it made new keys, which did not own the triggers.

## Fix

It compares as the cluster writes. A trigger of another key is made anew, with the existing objects, and superseded keys for triggers are revoked.

## Test

`ExampleSiteTest.setUpKeepsItsKeysWhenItIsRunAgainAndTakesOverTheTriggersOfAKeyThatWasLost`.

## Cost

A folder that has met this makes its sizes once more.
