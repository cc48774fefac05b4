# Replies about keys that XML forbids could not be parsed

> Bug, [clients](areas/clients.md).

## How it showed

The author tried keys with U+0001 and U+FFFF through boto3. It could not begin a multipart upload of such a key, and reported a missing one as `404` and not as `NoSuchKey`. By reading, the upload that was left behind made its bucket's list of uploads unreadable too.

## Cause

Those replies repeated the key, as a character reference that XML 1.0 forbids. The list of uploads refused `encoding-type`, which is S3's way around that.

## Fix

A reply that only repeats such a key leaves it out, a message spells the character with `%`, and the list of uploads takes `encoding-type=url`.

Listings of objects were right, since boto3 asks for that encoding. So were batches of deletes: one that names such a key is not XML, and is refused with nothing deleted.

## Test

Both cases of `KeysThatXmlCannotHold` in `boto3_client.py`, which `RealClientsTest` runs, failed without the fix.

## Cost

None. A listing without `encoding-type` still has the character reference, since it would be wrong without the key.

## What was tried against it

A tester sent 140 requests about ten odd keys, and uploaded each key in parts with boto3. All replies could be parsed, but for a list of buckets, which repeats a `prefix` that no bucket can have. That was left as it is.
