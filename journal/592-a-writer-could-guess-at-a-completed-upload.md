# A key that may only write could test guesses at another's completed upload

> Bug, [clients](areas/clients.md).

## How it showed

One key uploaded `1234` in one part, and completed the upload. Another, which may only write there but knew the upload's id, sent completions that named the MD5 of `1233`, `1234` and `1235`. It got 404, 200 and 404.

## Cause

A completion that is repeated is answered from what the object's shard remembers of the upload's end, with 200 if the ETags agree. Who began the upload was known only from its manifest, which is removed at the end, so
this answer was given to every key that may write the object.

## Fix

Of the 64 bits of an upload's nonce, 24 are now a digest of the other 40 and of the creator's access key. The shard remembers the end under the whole nonce, so no other key can name that end with a mark of its own.
The end is shown only to the key whose mark fits, and to keys that may read the object, as the upload itself was.

## Test

`StagingTest.theEndOfAnUploadIsHiddenFromAnotherKeyThatMayOnlyWrite` fails if the mark is not checked. The three guesses now all get 404, while the creator's repeat and a reader's still get 200.

## Cost

A nonce has 40 random bits in place of 64. They only tell apart uploads of one object that one key begins at the same reading of the shard's clock. For one upload in 16 million, a given other key's mark fits by chance.

## What was tried against it

A second reader looked for another way to the end of an upload, and found none by reading.
