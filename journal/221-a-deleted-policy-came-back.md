# A deleted policy came back

> Bug, [clients](areas/clients.md).

## How it showed

DeleteBucketPolicy got 204, while a DeleteBucket at another node got 409 because of a racing PUT. The policy was then in force again, and strangers read the object.

## Cause

The refused deletion put back the entry that its node had under its lease, which could be two seconds old.

## Fix

A deletion [no longer removes the entry before it has decided](220-a-write-left-in-a-deleted-bucket.md). It changes only the entry's state, in a
transaction that has read the current entry.

## Test

`BucketsTest.aSettingThatIsRemovedDuringARefusedDeletionStaysRemoved` fails on the old code. In the first reproductions the policy came back in none of
ten tries, but their timing now lets the deletion succeed, so only the test forces the refusal.

## Cost

That of entry 220.

## What was tried against it

A second reader looked for a path that writes an entry without having read it in the same transaction, and found none.
