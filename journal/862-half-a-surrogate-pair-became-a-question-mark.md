# Half of a surrogate pair became a question mark

> Bug, [clients](areas/clients.md).

## How it showed

A string that is cut in the middle of an emoji ends in half of a surrogate pair. The Java client sent that as `?`, so calls with different such outputs named one object, and it signed URLs for that object too.
The gateway did the same to such an escape in a rendition's options, in a key's grants and in a bucket's policy. There `?` matches any character, so `box/\ud83d*` made the whole bucket public.

## Cause

Java's encoders put `?` in place of what UTF-8 cannot hold. Objects' names were checked for that, and these strings were not.

## Fix

The Java client escapes such a half in arguments, as the Node.js one does, so the function sees what was sent. It throws for one that would be part of a URL.
The gateway answers 400 for one in a policy, a new key or a rendition's options.

## Test

Two tests in `JsonTextTest`, one in `BucketPoliciesTest` and one in `RenditionOptionsTest` failed without the fix. This was found by reading, and shown in those tests only.

## Cost

None.

## What was tried against it

A second reader read each caller of the new checks, and tried the pattern for halves on a whole pair, which it leaves alone. Nothing was found.
