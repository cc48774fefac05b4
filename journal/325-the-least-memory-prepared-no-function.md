# A node with the least memory could prepare no function

> Bug, [clients](areas/clients.md).

## How it showed

`LeastMemoryTest` failed once the cache of prepared modules was cold. Deploying a module of 4 KiB at a node of 512 MiB got 400, "it takes too much memory to compile".

## Cause

Such a node, which [could not start before](257-the-least-memory-did-not-start.md), has 44 MiB for compilers. The JVM that compiles that module took 49 MiB. The test
passed only if another had left the module in the cache.

## Fix

With less than 64 MiB, that JVM runs without its JIT and starts with a smaller heap. It then took 37 MiB. The smaller heap alone gave 47.

That left little margin, so it also maps the JDK's archive of classes where it needs no copy. For `sample`, of 58 KiB, that took the peak from 42 MiB to 35, and huge pages added 1 to 3.
The rest is the JVM itself and the module's parts, so a module of megabytes cannot be prepared in what such a node has.

## Test

`LeastMemoryTest`, which now has an empty cache of its own, and no longer deploys two shipped functions that it never called. It failed in that way without the fix.

## Cost

Preparing is slower on such a node. Larger modules are still refused there, with the advice to deploy them at a larger node.
