# A small function made the JIT take a gigabyte

> Bug, [continuations](areas/continuations.md).

## How it showed

By asking the JVM what each compilation took. For a function of a few kilobytes with 6,000 locals and 500 loops, C1 allocated 960 MB. Other shapes took 290 to 800 MB, and one took 410 MB of C2.
That is off the heap and in no budget, and a node plans 240 MiB for the JVM as a whole. Any module can choose the JVM engine, by having one very long function. It was not run on a node under a limit of the kernel's.

## Cause

The JIT keeps the state of every local at every block, and `jvm.options` lets it compile methods of any length, as codecs need.

## Fix

`jvm.options` limits each compilation of guest code to 320 MiB. One that needs more is given up, and the function stays in the interpreter, where its limit on CPU time holds.
In the tests of `thumbnail` and `transcode`, the largest of 4,000 compilations took 78 MB. What runs scripts takes 194 MB.

## Test

`JitMemoryTest` calls that function in a JVM of its own. The peak of that process was 736 MB without the option, which fails, and 201 MB with the first limit, of 128 MiB.

## Cost

An honest function that needs more to compile is slow on the JVM engine. The limit is for each compiler thread, so a node with many cores can still take several times as much for a moment.

## What was tried against it

A second reader found that the first limit [left scripts uncompiled](964-the-limit-on-the-jit-left-scripts-uncompiled.md). Only Temurin 25 was tried.
