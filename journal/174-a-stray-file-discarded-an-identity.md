# A stray file made a node discard its identity

> Bug, [replication](areas/replication.md).

## How it showed

With a `.DS_Store` or a backup copy in `members/`, a node moved its identity, logs and tables to `retired/` without a word, and started as a stranger.

## Cause

An identity was taken up only if it was the folder's one entry.

## Fix

A member's folder is one that bears the id that is sealed in it. Other entries are left alone, here and in `groups/`. With two identities, or only a renamed
one, the node refuses to start and changes nothing. Every move to `retired/` is logged. A seal that may not be read is now an error, and no longer counts as missing.

## Test

Two cases in `IdentityTest`, which both fail on the old code. The first reproduction now serves its object.

## Cost

None.
