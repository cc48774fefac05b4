# A receiver's name could point at any private address

> Bug, [invocations](areas/invocations.md).

## How it showed

A review of the known limits.

## Cause

Notices allowed all private ranges, and fetches only those of `fetch.networks`.

## Fix

Both follow `fetch.networks`.

## Test

`NodeConfigTest.aReceiversNameMayResolveOnlyToThePrivateRangesThatAreListed`.

## Cost

A receiver that has a name in a private network needs that setting. Its notices are kept until then.
