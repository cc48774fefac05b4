# One letter passed as the owner's token

> Bug, [clients](areas/clients.md).

## How it showed

A review of the known limits.

## Cause

Only the cluster's secret had a least length.

## Fix

The token and the secret key have the same, 16 characters. The previous secret key has none, so that a short one can be rotated out.

## What else was considered

Refusing rendition URLs that the owner has signed, since those cannot be revoked. That would end every such URL that has been published, so it was left.

## Test

`NodeConfigTest.aSecretThatIsEasilyGuessedIsRefused`.

## Cost

A node with a shorter one does not start.
