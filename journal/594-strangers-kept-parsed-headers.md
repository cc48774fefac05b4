# Strangers kept parsed headers in no budget

> Bug, [clients](areas/clients.md).

## How it showed

2,000 requests without any key announced a body and sent none. The live heap of a node of 1 GiB, which has 354 MB, rose from 18 MB to

- 172 MB, if each had a Signature Version 4 that names 1,099 headers and does not declare its body's hash;
- 143 MB, if each was a form whose `Content-Type` has 3,990 parameters.

The node lived, but had that much less for what its budgets allow.

## Cause

A connection is charged for the text of its request's head. The signature's list of names and the map of the type's parameters take many times that, and both were kept while the body was awaited.

## Fix

The names are charged to the connection. Only the boundary is kept of a form's type, which may have 1,024 bytes.

## Test

`UnprovenSignatureTest` and `FormUploadsTest.aContentTypeWithThousandsOfParametersIsRefusedUnparsed` both failed without the fix. The same requests now leave 66 MB and 68 MB live.

## Cost

A form with a longer `Content-Type` gets 400. A boundary has at most 70 bytes.
