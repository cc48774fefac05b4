# Resent copies got their errors in turn

> Bug, [clients](areas/clients.md).

## How it showed

A tester of [entry 1049](1049-resent-copies-slowed-each-other.md) paused two of the target's three replicas, and sent one copy four times at once. The 503s came after 8, 15, 22 and 29 s, where 10 s are promised.

## Cause

As [with completions](1070-resent-completions-got-their-errors-in-turn.md), each send waited for the one before it, and then waited for the store itself.

## Fix

If the store fails a copy, the sends that waited for it get the same error. They are the same call and have done nothing, so what it says of the write is true of them too.

## Test

`WaitingWritesTest.aCopyThatIsSentAgainSharesTheFailureOfTheFirst` failed without the fix. In the tester's case all four now get their error after 8 s. Only its author has tried the fix.

## Cost

A send that might have succeeded just after the first failed must be sent once more.
