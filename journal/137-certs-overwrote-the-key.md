# `certs` overwrote the only `ca.key`

> Bug, [replication](areas/replication.md).

## How it showed

If `ca.pem` was not beside the authority's key, `certs` made a new authority in its place, and exited with 0.

## Cause

`Authority` looked only for the certificate.

## Fix

It refuses such a folder, and says where to get the certificate.

## Test

`TlsTest.anAuthoritysKeyIsKeptWhenItsCertificateIsMissing`, which was seen to fail without the fix.

## Cost

None.

## What was tried against it

A second reader read this entry and its list of changes, and tried nothing more.
