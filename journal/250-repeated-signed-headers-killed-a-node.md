# Repeated names in SignedHeaders killed a node

> Bug, [clients](areas/clients.md).

## How it showed

Fifteen requests of 24 KB, without credentials, ended a node with `OutOfMemoryError`. A body of 2 MB that was all XML namespaces cost 3.7 s of CPU.

## Cause

The text that a signature covers had a header's value once for each time that `SignedHeaders` named it, which made 63 million
characters before the signature was checked. The JDK's XML parser does not count namespaces against its limit on attributes.

## Fix

Each signed name must be a header's name, and be given once in any case of letters. So the text is no longer than the request. XML is
read without namespaces, and an element may have 16 attributes.

## Test

`SignatureV4Test` and `XmlRequestTest`, which both fail on the old code. The first reproduction now gets 400 each time, and the node lives.

## Cost

None that a correct client meets.

## What was tried against it

A second reader read this entry only, and tried nothing against it.
