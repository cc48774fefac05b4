# A replaced voter returned with the last sound copy of a block, and deleted it

> Bug, [replication](areas/replication.md).

## How it showed

It was found by reading [entry 178](178-a-block-damaged-everywhere-blocked-repair.md). A voter is cut off for long enough to be declared lost, and a block of one file is damaged
or absent on the other two. The shard is repaired without that block. The voter returns, is no longer asked for anything, and deletes its files ten minutes later.

## Cause

A node that is declared lost was taken to have lost its files.

## Fix

At first, a holder that did without a block synced a note of each voter that it could not ask, and fetched from that voter when it returned. Notes were lost with their
holders, so they have given way to [offers by the returning node](380-a-returning-voter-did-not-wait-to-be-asked.md).

## Test

`RepairTest.aBlockThatOnlyAReplacedVoterHasIsFetchedWhenThatReturns` was seen to fail without the first fix. It now also starts the returning node's upkeep, which makes the offer.

## Cost

That of entry 380.
