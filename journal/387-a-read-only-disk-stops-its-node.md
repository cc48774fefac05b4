# A read-only disk stops its node

## How it showed

It was found by reading [entry 171](171-a-candidate-on-a-full-disk-never-stood-again.md), whose replicas wait for such a disk. It has not been seen.

## Cause

`Register.write` takes every failure for a failed sync, and stops the node. That includes a file that cannot be opened for writing. Nothing saved is lost.

## Fix

None was tried.

## Test

None was written. It needs a node in a process of its own, on a file system that turns read-only.

## Cost

None.
