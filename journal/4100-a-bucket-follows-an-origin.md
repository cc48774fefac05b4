# A bucket follows an origin

> Decision, [store](areas/store.md). How does a site move in without a pause? An origin answers for a key until that is written or deleted here, and the shard's log decides every race.

## The problem

The guide to moving in stopped the site's writes for a last `rclone sync`, which for 90 million objects is hours of listing. The copy
lost tags, dates and multipart ETags.

## The rule

An origin answers for a key until the key has a version here, or has been deleted here. Whatever depends on such a key copies its object
first. The rule has three hooks, all in the store, so S3, functions, renditions and backups needed no code of their own to follow it:

| Path | Hook | Cost in a bucket without an origin |
|---|---|---|
| A look-up | Only after a miss (`ReplicatedStore.lookUp`) | A hit: one read of a volatile field. A miss, a turn or an append: one look-up in the node's copy of the catalog |
| A write | Where it is shown its bucket's pass (`RetryingCommit.show`), if it has a condition, appends, names a version, or is a watched delete | One look-up in the bucket's settings, and no byte in the log |
| A listing | Around the shards' pages (`MergedPages`) | One look-up in the catalog's copy |

## Options that were weighed and not built

| Question | Option | Why not |
|---|---|---|
| Where is a delete remembered? | Keep the tombstone | It is removed by the next write, has no origin in its key, and the expiry queue would have to skip it. A row of its own needs no other code to know of it |
| | A system object for each deleted key | It is in another shard, so a delete and a copy could not be ordered |
| How does a shard know of the origin? | A field that each writer sets | The lifecycle's deletes are built elsewhere and would have lacked it. The id travels in the revision that admits every write instead |
| Does a plain delete copy first? | Yes, which gives `undelete` and old versions | A `DeleteObjects` of 1,000 photos would download 6 GB within 7 s, and no delete would work while the origin is down |
| Remember that the origin lacks a key? | For some seconds | A server that has not switched yet writes there, and its object would be a 404 here |
| Who lists the origin? | Every node, each a range | The ranges are not known before the listing. One node that lists 1,000 keys a request is not the limit below about 10,000 objects a second |
| A job over a bucket that follows | Copy as it walks | A job walks the shards' own rows. It is refused until the copy is done, since running over a part would be a wrong answer |

## What the real stores did

Our tests against a fake and against a second cluster passed at once. A script with boto3 against MinIO (2025-01-20) and SeaweedFS (4.18)
then found these. The first design resumed every listing with `start-after`, and trusted its order.

| Store | What it does | What that would have cost | What we do |
|---|---|---|---|
| MinIO | With `start-after=a/b/k0`, `max-keys=4` and twelve keys such as `a-k0` and `a.k0`, it returns nothing and says that nothing follows. With 1,000, or with its own token, it is right | 49 of 65 keys were missing from a listing. **With enough such neighbours `copy_rest` would have ended as done without them** | The copy goes by the origin's tokens only. A listing from a place always asks for 1,000 |
| SeaweedFS | It lists `a/z` before `a-b` | Keys were missing at the ends of pages, and a walk did not end | `OriginListing` lists the folders and neighbours at a page's two ends apart |
| SeaweedFS | With the prefix `a` and a place in `a/`, it never leaves that folder, even by its own token | 12 of 24 keys were missing | The same |
| SeaweedFS | It serves and lists `a/k1` as `a//k1` too | A deleted object came back under another name | A key with an empty or dotted segment is read only if it is listed, and there such a prefix lists nothing |
| SeaweedFS | A GET of a folder's name gives 200 and an empty ETag | 503 for a key that does not exist | A reply that describes no object counts as absence if the key is not listed |

We guessed that backups' S3 client could be reused. It is the AWS SDK in the command line's module, and waits for minutes. The nodes' client for
notices already has the rule on addresses, so the origin's client is that with a signature of 40 lines.

## The table

Three storage nodes, MinIO and rclone 1.73 shared three cores of a machine whose load was 70 to 220, so rates are low and vary, and CPU
time is the steadier figure. The runs alternated, and `rclone check` passed on every copy. rclone had `--no-check-dest --s3-no-head
--s3-no-head-object --s3-no-check-bucket --use-server-modtime --fast-list`, and the better of two numbers of transfers (64 of 32 and 64 for small
objects, 16 of 8 and 16 for photos). `copy_rest` is timed from the `PUT` until all is copied. Its comparison took another 0.6 to 1.9 s.

| To reach | Target | Measured | |
|---|---|---|---|
| 6,000 objects of 8 KiB, a second | Twice rclone | 250 (cold), 481, 475 against 249, 312, 374 | **Missed: 1.0 to 1.5 times** |
| ms of CPU for each, in all processes | | 9.6 (cold), 5.4, 5.7 against 8.4, 8.0, 6.9 | |
| 120 objects of 4 MiB, a second | Twice rclone | 28.6, 28.1 against 23.0, 25.3 | **Missed: 1.1 to 1.2 times** |
| ms of CPU for each, in all processes | | 84, 84 against 98, 95 | |
| ms of the nodes' CPU for a `sample` of a copied object, while its bucket follows | As in a plain bucket | 10.8, 11.6, 10.3, 11.9 against 15.7 (cold), 10.7, 11.6, 11.1 | Met |
| Thumbnails of a 3 MP JPEG on time, at 15 a second, beside a copy of small objects with no limit | 99% | 300 of 300, twice | Met at this light load. Not measured near capacity |

**Why twice is out of reach on shared cores.** Both ways store three copies, and that is nearly all the work. With rclone the nodes took 83 to 87 ms for a
photo, and rclone itself 6 ms. Even a free download would gain a seventh. For small objects rclone is a fifth of the CPU time. In a profile of one
node, the download's request and signature were 192 samples and the holder's own look at the key 72, beside 523 in Ratis, of 2,335 (which include
a run of rclone). What is left is the cost of a write: one log entry for many small objects would be the next step. `copy_rest` should gain more
where one rclone's link is the limit, since every node downloads. That was not measured.

## Yielding to visitors

| While a node is busy | Visitors' median and 99th percentile, in ms | On time | Small objects a second with no visitors, over rclone's |
|---|---|---|---|
| No copy runs | 28 to 44, and 48 to 663 (cold) | All | |
| It pauses, if calls queue for the cores ("a trial that lost", before this entry) | 266 and 793, 231 and 720 | 299 and 300 of 300 | 0.8 (cold), 1.5, 1.7, 1.5 |
| It copies an eighth as many at once, also if its threads lag by 5 ms | 276 and 676, 165 and 446 | 300, twice | 1.0 (cold), 1.5, 1.3 |

We guessed that the second rule would bring the median near that without a copy. It did not, and two runs of each cannot tell them apart. We kept it since
it never stops a copy on a node that is always busy. A copy without `bytes_per_second` still makes visitors five to eight times slower, so the manual's example sets one.

## Erasing

`erase` was not begun. It needs every log segment and table that holds a small object's bytes to be rewritten, and caches and absent nodes to forget.
