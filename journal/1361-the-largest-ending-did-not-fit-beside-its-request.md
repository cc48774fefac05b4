# The largest ending did not fit in one command with its request

> Bug, [invocations](areas/invocations.md).

## How it showed

A tester of the core suspected it by reading. A test of the home then showed it, with every part at its limit.

## Cause

A quick call is accepted and ended by one command. A result of 256 KiB that is not UTF-8 takes 768 KiB. With 64 KiB of arguments, a final write of 64 KiB, and a full log and trace, that is just over the 1 MiB of a command.
The send was then not accepted. An invocation that had been accepted could always end, since that command has no arguments.

## Fix

Such a send is accepted without its step, and its attempt commits the ending next, as a slow one does.

## Test

`LargestEndingTest` was seen to fail without the fix. `MemoryHome` now refuses a command that a real group would.

## Cost

A second commit for those calls.

## What was tried against it

A tester then showed it on three nodes, with such calls sent once or through all three at a time. Before the fix, 6 of 58 had a send refused with 503. After it none of 111 had, and each had one outcome and one write.
