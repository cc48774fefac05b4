# Resent completions of an upload got their errors in turn

> Bug, [clients](areas/clients.md).

## How it showed

A tester of [entry 664](664-resent-completions-slowed-each-other.md) paused three of four storage nodes, and sent one completion four times at once. The 503s came after 7, 14, 21 and 28 s, where 10 s are promised.

## Cause

Each send waited for the one before it, and then waited for the store itself.

## Fix

If the store fails a completion, those that waited for it get 503 at once. They have done nothing.

## Test

`WaitingWritesTest.itSharesTheFailureOfTheFirstAndDoesNotWaitForTheStoreInTurn` failed without the fix. In the tester's case all four now get 503 after 7 s.

## Cost

A send that might have succeeded just after the first failed must be sent once more.
