# Read errors that passed stopped shards until a restart

> Bug, [replication](areas/replication.md).

## How it showed

An outside test of the disks failed reads of table files for 2 s on all three nodes. Every object then got 503, and every health check 200.

## Cause

One failed read condemned a state for good, and only a sound leader could replace it.

## Fix

While no leader can replace it, [the mender](2240-an-error-of-io-discarded-the-last-replicas.md) checks a condemned state again, and opens it again if it passes. Until then the node's health is `damaged`.

## Test

`LastCopiesTest.statesWhoseReadsFailedForAMomentServeAgain`.

## Cost

Each attempt reads the state up to its first bad file.
