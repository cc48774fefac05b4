# Declarations were still parsed before they were paid for

> Bug, [continuations](areas/continuations.md).

## How it showed

It was left by [entry 961](961-declarations-took-the-heap-before-they-were-paid-for.md), and the author showed it in a test: loading the largest declarations that are allowed took over 8 MiB of the heap that no budget knew of. Seven threads can be doing that at once.

## Cause

The JVM engine parsed them whenever it loaded code, although their cost follows from their size. And a start-up paid for its memory, but not for them.

## Fix

They are parsed for the first run, by when the node's room for modules or that run has paid. A start-up charges its deployment for them.

## Test

`FootprintTest.theLargestDeclarationsTakeNoHeapUntilARunHasPaidForThem` and `aStartUpPaysForThemToo` failed without the fix. It was not shown on a real node.

## Cost

On the JVM engine, a module's first run does that parsing. If a node cannot spare the memory, a start-up is not captured, and each call runs it.
