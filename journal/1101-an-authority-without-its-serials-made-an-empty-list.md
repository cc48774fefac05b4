# An authority without its serials made an empty list of revocations

> Bug, [clients](areas/clients.md). An authority without its serials made an empty list of revocations. Its fix is superseded by [1574](1574-one-list-of-issued-certificates.md).

## How it showed

A tester of [1035](1035-a-missing-revocation-list-was-made-anew.md) kept only `ca.pem` and `ca.key`. `driftwood certs` made a list that revoked nothing, and said to copy it to the node.

## Cause

A folder without `serials` was taken for one that had issued nothing.

## Fix

The list is made only together with the authority.

## Test

`TlsTest.anAuthorityOfWhichOnlyTheKeyAndCertificateWereKeptMakesNoEmptyList`.

## Cost

Another authority's key and certificate that are put into the folder need their list too.
