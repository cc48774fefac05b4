# What S3 clients send by themselves

> Decision, [clients](areas/clients.md).

## The problem

Refusing every unknown input also refused the AWS SDK for Java's downloads (`partNumber`), MinIO's streams (an empty `delimiter` when it lists uploads), boto3's way of emptying a bucket, and any link with `?fbclid=`.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Unknown parameters | A read of an object passes over those that are not S3's. Everything else stays strict | Passing over all unknown ones: `?retention` would return the object |
| Where sizes of parts, checksums and tags live | In the version's metadata, under a prefix that listings leave out and of which an append drops the part that describes bytes | Notes: a page of 1,000 keys would carry up to 8 KB of sizes for each |
| Changing tags | A write that changes the head in place | A copy onto itself: it moves gigabytes, fires triggers and outdates renditions |
| Sorted queries of renditions | An unsigned list that restores the signed order | A second, canonical signature: every signer would need new code, and one form could be replayed as the other |
| Listing uploads by key | Scan them all, and keep the first page in a bounded set | Storing them by key, which needs a migration. The scan still covers every bucket's uploads |

## What failed

My list of S3's own parameters lacked `part`, so that operation returned the object. The test that walks the SDK's model found it. ListParts began to pass over unknown parameters too, and is strict again.
The refusal of a move onto itself first came before the older guards, and changed their messages.

## Left

Parts keep no checksums. An upload that announces `FULL_OBJECT` only when it is created gets a composite checksum, and with CRC-64 none, unless its completion gives the whole one.
