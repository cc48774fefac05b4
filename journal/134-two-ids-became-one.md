# The Java client turned two ids into one

> Bug, [clients](areas/clients.md).

## How it showed

Calls with the ids "order-müller" and "order-möller" both succeeded, and only the first ran.

## Cause

The JDK sends Latin-1 letters in a header as `?`, and trims blanks, so the node's own check never saw them.

## Fix

Both clients throw for an id that a header or a path would not carry unchanged, before they send anything.

## Test

`ClientLibrariesTest.anIdThatWouldNotArriveAsItIsIsNeverSent`, which was seen to fail without the fix.

## Cost

Such ids are now errors.

## What was tried against it

A second reader compared both clients' patterns with the node's and with what a header and a path carry, and found nothing.
