# Evictions lent out memory that was still held

> Bug, [clients](areas/clients.md).

## How it showed

Strangers opened 3,400 connections, waited 4 s, and sent 1,090 short headers on each, 19 MB in all. A node of 1 GiB died with `OutOfMemoryError`.

## Cause

Every one of those connections was overdue, so each head made room by evicting another. A budget lent an evicted client's bytes out again at once, but they are freed only when
its event loop and its thread have run, and the loops were busy parsing the next heads. So the budget admitted them all.

## Fix

A budget counts what it has taken back until the borrower closes its lease, and evicts nobody more while that is over half of its capacity. This holds for every budget for clients.

## Test

`ClientMemoryTest.connectionsThatHaveGivenWayMakeNoMoreRoomWhileTheyStillHoldTheirMemory` failed without the fix. In the same attack most heads now get 503, and the live heap was at most 66 MB in two samples.

## Cost

A request can get 503 in the moment in which evicted connections are being closed.

## What was tried against it

A second reader followed each kind of lease that can be evicted to where it is closed, and found none that stays open. This was by reading only.
