# A repeated CreateBucket succeeded without being published

> Bug, [clients](areas/clients.md).

## How it showed

It was found by reading. A creation that reached the map's group but too few mirrors got 504, and its repeat got 200 without touching the mirrors.
If the map's group was then lost, a node that had not seen the bucket said that there was none.

## Cause

Creating a bucket that exists must not depend on the map's group, so it returned as soon as it saw the entry.

## Fix

A new entry says that it is unpublished, and a second change clears that once the first is published. Only then does a repeat return early.

## Test

`BucketsTest.aRepeatedCreationSucceedsOnlyOnceTheBucketWouldOutliveTheMapsGroup`, which fails on the old code.

## Cost

Creating a bucket takes two changes of the catalog.

## What was tried against it

A second reader traced a creation beside a marked and a deleted entry in the code, and found nothing.
