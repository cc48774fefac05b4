# Old versions are rows beside their key's head

> Decision, [store](areas/store.md).

## The problem

A delete was final. Existing tools expect S3's versioning, and a bucket without it should cost what it did.

## Where old versions live

| Option | Verdict |
|---|---|
| Keep the rows of replaced versions for longer | They sort by the length of their names, so they cannot be listed, and a queue deletes them |
| Make a delete marker the key's head | Every reader, condition and listing would have to pass over it |
| **Rows of their own, sorted by name and then newest first** | Chosen. The head is what it was. A plain put reads and writes no further row |

A version's id is its first number. When it becomes current again it takes a new number, since caches and commits rely on numbers that only rise.

Appends were the hard part. Their versions are prefixes of one chain of extents, so deleting the newest and appending again would change bytes that a reader may have opened.

| Option | Verdict |
|---|---|
| An append replaces the version that it extends | `undelete` could not put a log back |
| Copy the extents to a new chain | One command would write rows without bound |
| Chains that branch | Each branch would keep its whole family's bytes |
| **The append clears the range that it writes, and first ends the deleted versions' grace** | Chosen. The work is bounded by the append's own size |

A listing of versions is the listing of keys, and one more look-up for each key that has a history. That leaves paging, splits and indexes to one piece of code.

The two new rights are off for every existing key, so that an application's stolen key can hide objects but not destroy them.

## What the tests found

`VersionHistoryModelTest` found nothing in 60 seeds. Ceph's s3-tests gave 31 of 41 for versions, and the manual lists the differences.
For lifecycle rules, 12 passed, 12 were skipped and 24 failed. Of those, 10 sleep for Ceph's shortened days and were cut off after 15 s, 7 need tags or transitions, 2 need `x-amz-expiration`, and 2 send a filter with two conditions and no `And`.
The other three were ours to mend. Two wanted a rule's old form of prefix back as it was sent. One showed a hazard: boto3 sends the date `20200101` as that many seconds after 1970, and we took it, which would have expired everything. A date must now be a midnight, as in S3.
