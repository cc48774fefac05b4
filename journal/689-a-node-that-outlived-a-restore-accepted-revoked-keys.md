# A node that outlived a restore accepted keys that were revoked later

> Bug, [clients](areas/clients.md).

## How it showed

A tester of the operator's tools restored all storage nodes from a backup while a compute node ran on. A key that was revoked after that still worked there, and a new key did not.

## Cause

The restored cluster used its catalog's revisions again. The compute node's copy only moved forwards, so it took the new segments for old ones. By making any change it would also have written its own over them.

## Fix

Each revision has a tag of its own. Whenever a node asks the primary for its revisions, it replaces any segment of the primary's era that it had before it asked, and that the primary neither has nor has got beyond.

## Test

Three cases of `CatalogTest` failed without the fix. The tester's case passes.

## Cost

A new format, and 512 bytes more in each renewal of a lease. Other things that such a node keeps by version were not examined, so the documents say to empty it first.

## What was tried against it

A tester paused the compute node until after the revocations. Mirrors then [gave it a lease for its old copy](1090-a-lease-from-mirrors-did-not-notice-a-restore.md).
