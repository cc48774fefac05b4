# `convert` ran out of memory within its limit

> Bug, [media](areas/media.md).

## How it showed

A review of the known limits: beyond about 150 MiB it failed as `memory_limit`, after all its work.

## Cause

One write of the whole file costs a node four times its size, beside the function's own copy.

## Fix

It writes pieces of 2 MiB, which are uploaded in turn and committed as one object. On default nodes, a function that holds 250 MiB failed with one write, needing 1,251 MiB, and succeeded in 7 s with such pieces. No clip of that size was converted.

## What else was considered

Joining by reference, in a folder that the platform removes. That needs a new effect.

## Test

`ConvertTest.aLargeFileIsWrittenInPiecesSoThatNoNodeHoldsCopiesOfAllOfIt`.

## Cost

An upload for each piece. The parts of a conversion whose key is revoked still stay.
