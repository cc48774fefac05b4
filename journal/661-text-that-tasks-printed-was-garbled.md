# Text that tasks printed was garbled

> Bug, [continuations](areas/continuations.md).

## How it showed

A tester of calls had four tasks print a quarter each of a text in UTF-8. The call succeeded, with U+FFFD wherever a character straddled two tasks.

## Cause

Each task's output was decoded by itself.

## Fix

It travels as bytes, and is decoded once, with the parent's.

## Test

`FilesTest.aCharacterThatTwoTasksPrintBetweenThemIsWhole` failed without the fix.

## Cost

The format of a task's ending has changed. What tasks log is still decoded task by task.

## What was tried against it

A tester ran the first case again on three nodes, with UTF-8 and with Latin-1. The fork gave what the loop gave.
