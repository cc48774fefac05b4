# A revocation of several nodes stopped at the first

> Bug, [clients](areas/clients.md).

## How it showed

A tester of [entry 1248](1248-revoked-certificates-stayed-valid.md) ran `certs --revoke s1 --revoke s2` in a folder that had once lost `serials`. It failed with a message about `s1` alone, and the current
certificate of `s2` stayed valid. That entry's fix had caused it.

## Cause

The error that says that a revocation is incomplete came after the first node.

## Fix

It comes after the last, and names them all.

## Test

`CertsCommandTest` failed without the fix. The tester's case now lists both. Only its author has tried the fix.

## Cost

None.
