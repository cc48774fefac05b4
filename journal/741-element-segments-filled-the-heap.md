# Element segments took the JVM engine's heap outside every budget

> Bug, [continuations](areas/continuations.md).

## How it showed

By measuring the heap. With 200,000 empty element segments, each parked run kept 1 MB on the heap and paid for 210 bytes. A module with one segment of 500,000 entries took 50 MB once it was loaded, and counted for 35.
Any module can choose the JVM engine, by having one very long function. It was not shown on a real node.

## Cause

The engine kept the module's own element section, parsed at a hundred bytes for each entry, and Endive gives each instance a list of the segments. Passive and overwritten ones counted too, though no function can use them.

## Fix

The engine keeps only what the table ends up holding, which is at most 100,000 entries. A run also pays for its lists of segments, imports and types.

## Test

`FootprintTest` compares the heap with what was paid, for both modules. Both cases fail without the fix.

## Cost

A run on the JVM engine pays eight bytes more for each import, type and segment.

## What was tried against it

A second reader measured the other declarations, and found that [types and functions](961-declarations-took-the-heap-before-they-were-paid-for.md) took as much before they were paid for.
