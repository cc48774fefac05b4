# Listings repeated parameters that XML cannot hold

> Bug, [clients](areas/clients.md).

## How it showed

A tester of the gateway parsed 140 replies. Five could not be parsed, all of ListBuckets with a control character in its `prefix`. The author found the same in the listings of objects and uploads, without `encoding-type=url`.

## Cause

They repeated `prefix`, `delimiter`, `marker` and `start-after` as they were sent.

## Fix

Such a parameter is left out of the reply, as such a key already was.

## Test

The six cases of `ListingsTest` failed without the fix.

## Cost

None.

## What was tried against it

A second tester parsed the replies to 113 listings, most of them with a control character or U+FFFF in a prefix, delimiter, marker or token. All were well formed.
