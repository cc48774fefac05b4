# `certs --revoke` reported certificates as revoked that were not

> Bug, [clients](areas/clients.md). `certs --revoke` reported certificates as revoked that were not. Its fix is superseded by [1574](1574-one-list-of-issued-certificates.md).

## How it showed

A tester of the operator's tools ran four revocations at once. All reported success, and the list had two or three. And in a folder that had lost `serials`, revoking a node that had since been given
a new certificate reported success, though its stolen one stayed valid.

## Cause

The list was read and replaced without a lock. And nothing noted that the record of serial numbers had been begun again.

## Fix

A lock on a file in the folder is held while the authority is made or its list is changed. If a certificate is made where `serials` is missing, that is noted. A revocation then lists what it knows, and fails with a message
that says what is still valid. Certificates whose numbers are lost cannot be revoked, so the way out is a new authority.

## Test

In `TlsTest`, `revocationsAtTheSameTimeAreAllListed`, which uses threads, and `anAuthorityThatHasLostItsSerialsDoesNotClaimToHaveRevokedThemAll` failed without the fix.

## Cost

In such a folder every revocation ends with an error, until the operator deletes the note.

## What was tried against it

Four processes that revoked at once were all listed, and a folder from the version before still worked. A revocation of two nodes in a folder that had lost `serials` stopped at the first: see [entry 1390](1390-a-revocation-of-several-nodes-stopped-at-the-first.md).
