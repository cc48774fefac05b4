# Signing a URL rounded its numbers

> Bug, [invocations](areas/invocations.md).

## How it showed

By reading, and then on a cluster. `POST /v1/functions/NAME/urls` with `9007199254740993.0` gave a URL with `9.007199254740992E15`, and `1e400` became the string `"Infinity"`.
The function would have been given those, whereas a URL that a client signs itself keeps its numbers.

## Cause

The body was read with doubles for every number that has a point or an exponent.

## Fix

It is read exactly, as a trigger's is.

## Test

`RenditionsTest.itRoundsNoNumberInThem`, which was seen to fail without the fix.

## Cost

A newly signed URL may write a number differently, such as `1E+2` for `100.0` if it was sent as `1e2`. It names the same rendition.

## What was tried against it

A second reader read the change, and found no fault.
