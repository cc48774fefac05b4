# A crash in `driftwood certs` left a folder that it refused

> Bug, [clients](areas/clients.md).

## How it showed

It was suspected by reading, and the author confirmed it in a test. If the first run stopped between its files, every later one asked for `ca.pem` or `revoked.pem` from a node, which no node had.

## Cause

The three files were written in turn. What a crash left looked just like an authority that [has lost one](1035-a-missing-revocation-list-was-made-anew.md), which must be refused. Nor was any file synced.

## Fix

The key is `ca.key.new` until the other two files exist, and the next run carries on from there. Each file is synced before the next is written.

## Test

Both cases of `TlsTest.anAuthorityWhoseMakingWasInterruptedIsMadeByTheNextRun` failed without the fix. No test cuts the power.

## Cost

A few syncs for each certificate. A folder that an earlier version left so must still be deleted by hand.

## What was tried against it

A tester killed `certs` at each of its first four renames, and ran four first runs at once. Every certificate that was then made passed `openssl verify` with the list.
