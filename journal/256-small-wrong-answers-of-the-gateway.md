# Small wrong answers of the gateway

> Bug, [clients](areas/clients.md).

## How it showed

1. An object put with `Content-Encoding: aws-chunked,<TAB>gzip` answered 500 for ever.
2. A form with a wrong `Content-MD5` header got 204.
3. Idle nodes sent no `Vary: Origin` after CORS rules had been set.
4. Bad base64 in a form's header, a control character in a DOCTYPE, and a rendition option `1e9999999999` or 1,000 levels deep got 500.
5. A `PUT` with no length stored an empty object.
6. By reading, a stranger could tell by the delay whether a private bucket exists.

## Cause

1. A pattern left the tab at the value's start, which Netty refuses to send.
2. A stranger's body was not held to its headers, and a form was not read to its end.
3. The node used a copy of the catalog of any age.
4. Libraries throw unchecked exceptions for these.
5. No length was taken as 0.
6. Only a bucket that was absent made the node renew its lease.

## Fix

1. The list is split, and the rest is stripped.
2. Every body is checked, and a form is read to its end.
3. A node without a lease sends `Vary` anyway.
4. They get 400, but for the number, which is a string like any other text that is not JSON.
5. It gets 411, as in S3.
6. Settings are read from the leased copy, whether or not it has the bucket.

## Test

`ObjectApiTest` (1, 3, 5), `SilentStrangersTest` (2, 4), `XmlRequestTest` and `RenditionOptionsTest` (4). Each fails on the old code. The first
reproduction of 1 to 3 passes. The delay of 6 was never measured.

## Cost

A bucket without rules sometimes gets `Vary: Origin` too. `curl -X PUT` needs a body, even an empty one.

## What was tried against it

A second reader added `BucketPoliciesTest` for 6, which was seen to fail without its fix.
