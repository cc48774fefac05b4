# A node that had run out of memory stayed alive and silent

> Bug, [clients](areas/clients.md).

## How it showed

After an `OutOfMemoryError` a node answered nothing and did not exit, so no supervisor would have restarted it.

## Cause

The handler of uncaught errors allocated before it halted. Futures and Netty swallow errors, so some never reach it.

## Fix

`jvm.options` has `-XX:+ExitOnOutOfMemoryError`. The status is 3.

## Test

`OutOfMemoryTest` swallows the error in a JVM with those options. It fails with the old options. The silent state itself was not reproduced again, since what led to it is mended.

## Cost

A node no longer survives one failed allocation by luck.

## What was tried against it

A second reader read this entry only, and tried nothing against it.
