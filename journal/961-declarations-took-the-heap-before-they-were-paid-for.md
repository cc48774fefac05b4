# Declarations took the heap before they were paid for

> Bug, [continuations](areas/continuations.md).

## How it showed

By measuring. A module with 1 MiB of types took 52 MB of the heap on the JVM engine, and one with 50,000 empty functions 13 MB, where about 200,000 are allowed. It was not shown on a real node.

## Cause

A node loads code to learn what it costs, and again to run its start-up, and no budget pays for either. Four threads can be doing that at once, and a node of 1 GiB has a heap of 338 MiB.
Endive's parsed declarations take about fifty times their size.

## Fix

Bodies are no longer parsed: all functions share one (`Skeleton`). A module may have 128 KiB of types, where the shipped codecs have 2 KiB, and 1,000 imports.

Those loads were not paid for until [entry 654](654-declarations-were-parsed-before-they-were-paid-for.md). What was left of them was bounded by the limits on types, globals and the table, at about 20 MB by estimate.

## Test

`FootprintTest` has a case for the functions, and one for the two limits. Both fail without the fix.

## Cost

A module beyond those limits is refused. No real one is known.
