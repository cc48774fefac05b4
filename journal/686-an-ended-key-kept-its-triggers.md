# A key that a new secret had ended kept its triggers

> Bug, [clients](areas/clients.md).

## How it showed

A tester of the operator's tools changed `auth.secret_key`, which is said to end every key, and is the advice after a theft. A key got 403 everywhere. But its trigger went on reading uploads and writing with its rights, and it was still listed.

## Cause

A key ended only in that its secret, which is derived from the owner's, no longer matched. Triggers and the listing look at its entry in the catalog, and need no secret.

## Fix

An entry holds a fingerprint of the secret key that it was made under, and counts as absent at a node that has another. Its triggers stall as `key_revoked`.

## Test

`EndedRightsTest.changingTheOwnersSecretKeyStopsTheTriggersOfOtherKeys` failed without the fix. The tester's case passes.

## Cost

A new format. The entries are not deleted, since nodes differ while the secret is changed on one at a time. So they keep their room in the catalog until they are revoked by name.

## What was tried against it

A tester changed the secret key on five nodes, and changed it back. Only the keys of the current secret worked, were listed and ran their triggers. An ended key could be revoked by name. Under the old secret, the stalled trigger caught up on the upload that it had missed. A change on one node at a time was not tried.
