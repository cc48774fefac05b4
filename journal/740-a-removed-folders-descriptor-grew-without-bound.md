# The descriptor of a removed folder grew without bound

> Bug, [continuations](areas/continuations.md).

## How it showed

It was found by reading. A function opens a folder in `/tmp`, moves it below a long name, removes it there, and renames the folder that held it. Each round made the descriptor's name 1,000 characters longer,
on the heap and in no budget, and a function may have 256 descriptors. On a node of 1 GiB, eight calls that make 400 rounds with 250 descriptors all ended as `timed_out` or `overloaded`. That node lived.

## Cause

A folder's descriptor is its name. A rename moved every descriptor whose name lay below the old one, but checked the new length only of the files that still existed.

## Fix

The descriptor of a folder that no longer exists stays as it is. So every name that is moved has been checked.

## Test

`RemovedFolderTest` requires a small continuation after 500 rounds, and fails without the fix. On the real node the same eight calls now succeed.

## Cost

None.

## What was tried against it

A second reader checked that descriptors follow a rename before their folders do, and that a replaced folder is never below the moved one. That was by reading alone, and found nothing.
