# Every read compares the bucket's id

> Decision, [store](areas/store.md).

## The problem

After a revival of the map's group lost a bucket's creation, a new bucket of that name showed the lost one's objects, under its own policy, until the collector had moved them
([1548](1548-an-object-belongs-to-its-buckets-id.md)). Only a shard that had itself been revived checked versions against the catalog.

## Options

| Option | Verdict |
|---|---|
| Refuse to make a bucket until every shard has been collected | Making any bucket would need every shard after a revival, and one unreadable object would stop it for ever |
| Ask the catalog under its lease at every read | Reads of healthy shards would stop whenever the catalog cannot be reached |
| Suspect versions by the map's epoch alone | A node whose map is old would still show them |
| **Compare the version's id with the node's own copy of the catalog, and ask only if they differ** | Chosen. It is one look-up in memory |

A difference alone hides nothing, because a mirror may lack a creation that is not lost but unpublished. The state that lacks the bucket must be from a later era than the one that admitted the version.
Writes apply the same rule with the state that admitted them. Commands of V37 never have `is_exclusive`, so their effect is unchanged.

It costs a node that has never seen a bucket one reading of the catalog before its first read there. After a revival of the map's group, reads renew the catalog's lease.
My first version insisted on that reading, and `aNodeThatHasSeenOnlyTheOldBucketHidesNoObjectOfTheNewOneAfterARevival` caught it. A node that cannot reach the catalog goes by its copy: it serves only the owner then, and knows of no new bucket.
A write to the new bucket still replaces a lost object of the same key that has not moved yet, as it would have in the lost bucket.

## A move onto itself that sets new metadata

`aws s3 mv --recursive --metadata k=v s3://b/ s3://b/` sends a copy onto itself with `REPLACE`, and then an unconditional delete. Both are valid, and each is what some user means: the first is the only way to
change metadata. The two requests share no id and no condition, and may reach different gateways.

| Rule | Why not |
|---|---|
| Refuse or pass over a delete soon after a copy onto itself | It refuses valid S3, and a delete that is confirmed and not done is a wrong answer |
| Refuse the copy when `User-Agent` has `md/command#s3.mv` | **Built.** This refuses no request that anybody means, but only clients that name their command can be helped |

