# The object store

[Every read is checked](../07-check-every-read.md), and the kernel may not send a checked file, since [a client once got a flipped bit](../14-large-reads-are-checked-and-then-sent-by-the-kernel.md). Uploads [wait on disk](../06-uploads-spool-and-tickets.md), and [small content rides in the log](../1722-content-of-256-kib-rides-in-the-log.md).

Slow disks [took consensus down](../74-reads-wait-in-the-node.md), because the kernel's reading ahead filled their queues. So reads wait in the node, [a call books its reads at once](../99-a-disk-books-its-reads.md), and files are [read with O_DIRECT](../1723-files-are-read-with-o-direct.md).

At 600 nodes [there is no moment when all shards are well](../1922-no-moment-when-all-shards-are-well.md). That shaped [the catalog](../70-a-catalog-with-read-leases.md), [the index of names](../1920-an-index-of-names-that-is-checked.md) and [all work that needs every shard](../3771-a-sweep-remembers-which-shards-have-answered.md).

Against mistakes there are [versions](../1822-versions-are-rows-beside-the-head.md) and [backups](../1823-a-backup-is-lists-and-shared-content.md). We tried to guess which deletes were mistakes, and [the guard refused valid ones and still lost objects](../3255-a-valid-delete-always-deletes.md). Now [every delete can be undone for a day](../3600-undelete-needs-no-room.md).

## Decisions

- [06](../06-uploads-spool-and-tickets.md) Uploads wait on disk, and the log retires them by its own clock. How does an upload survive slow holders and a paused client? It waits on disk, and expires by the shard's own clock.
- [07](../07-check-every-read.md) Every read is checked, by copying and not by mapping. Can every read be checked? Yes, for 0.2 s of CPU a GB.
- [14](../14-large-reads-are-checked-and-then-sent-by-the-kernel.md) A large read was checked and then sent by the kernel, and is now copied. May the kernel send a file that was just checked? No. A client once got a flipped bit. Copying in small steps wins most of the speed back.
- [18](../18-copies-fill-as-they-are-read.md) A cached copy fills as it is read. How do copies of a hot object spread? Down a tree that crosses into each rack once.
- [46](../46-a-full-link-is-not-a-slow-holder.md) A full link is not a slow holder. Why did downloads break off on a busy link? Readers took the link for a slow holder, and asked again.
- [53](../53-one-nodes-true-share.md) One node's true share. Does a node cope with its share of 90 million objects? Yes, in under 1 GiB.
- [70](../70-a-catalog-with-read-leases.md) A catalog with read leases. How do names and keys outlive any one group, and still get revoked? Every node has them all, under a lease from the map or from a third of the shards.
- [73](../73-the-reserve-is-for-freeing-space.md) The disk reserve is for the work that frees space. What still works on a full disk? Deleting, expiring, revoking and settling. New work is refused first.
- [74](../74-reads-wait-in-the-node.md) Object reads wait in the node, and not at the disk. Why did slow disks take consensus down? The kernel's reading ahead filled the disk's queue. Now reads wait in the node.
- [99](../99-a-disk-books-its-reads.md) A disk books its reads, and refuses those that would be late. How do overloaded disks still give results? A call books all of its reads at once, oldest first, or is refused.
- [102](../102-waiting-for-slow-and-stalled-disks.md) Waiting for slow and stalled disks. What else went wrong at slow or stalled disks? Calls were admitted with too little slack, downloads all crawled, and pulls gave up and ran again.
- [1548](../1548-an-object-belongs-to-its-buckets-id.md) An object belongs to its bucket's id
- [1555](../1555-three-things-assumed-of-the-disk.md) Tables are scrubbed, and three things are no longer assumed of the disk
- [1720](../1720-small-objects-leave-the-sorted-table.md) Small objects leave the sorted table
- [1721](../1721-when-deleted-rows-are-worth-a-rewrite.md) When deleted rows are worth a rewrite
- [1722](../1722-content-of-256-kib-rides-in-the-log.md) Content of up to 256 KiB rides in the log
- [1723](../1723-files-are-read-with-o-direct.md) Files are read with O_DIRECT into a pool
- [1724](../1724-repair-takes-what-is-idle.md) Repair takes what is idle
- [1725](../1725-an-upload-earns-time-by-what-a-majority-takes.md) An upload earns time by what a majority takes
- [1740](../1740-every-read-compares-the-buckets-id.md) Every read compares the bucket's id
- [1742](../1742-objects-expire-in-their-own-shards.md) Objects expire in their own shards
- [1822](../1822-versions-are-rows-beside-the-head.md) Old versions are rows beside their key's head
- [1823](../1823-a-backup-is-lists-and-shared-content.md) A backup is sorted lists over shared content
- [1880](../1880-a-node-has-several-disks.md) A node has several disks
- [1881](../1881-a-completion-links-its-parts.md) A completion links its parts
- [1882](../1882-why-a-call-seemed-to-read-twice-as-much.md) Why a call seemed to read twice as much
- [1883](../1883-a-restart-goes-on-where-it-was.md) A restart goes on where it was
- [1884](../1884-rewrites-rest-and-repair-was-mismeasured.md) Rewrites rest, and repair was mismeasured
- [1885](../1885-a-million-outputs.md) A million outputs
- [1920](../1920-an-index-of-names-that-is-checked.md) An index of names, checked against their shards
- [1921](../1921-a-cheaper-scatter.md) A cheaper scatter: reading ahead won, and a call for each node lost
- [1922](../1922-no-moment-when-all-shards-are-well.md) There is no moment when all shards are well
- [2060](../2060-readers-who-wait-together-share-a-read.md) Readers who wait together share a read
- [2122](../2122-a-backup-in-parts.md) A backup in parts
- [3481](../3481-relays-for-a-viral-objects-look-ups.md) Relays for a viral object's look-ups
- [3600](../3600-undelete-needs-no-room.md) `undelete` needs no room, and a full disk costs only the oldest deletes
- [3601](../3601-a-kept-delete-kept-a-damaged-shard-alone.md) A kept delete kept a damaged shard alone
- [3820](../3820-kept-deletes-and-the-room-they-free.md) Kept deletes and the room that they free
- [3870](../3870-pushes-to-a-mirror-take-turns.md) Pushes to a mirror of the catalog take turns
- [4021](../4021-sparing-a-slow-disk-gained-nothing.md) Sparing a slow disk its reads and files gained nothing
- [4100](../4100-a-bucket-follows-an-origin.md) A bucket follows an origin. How does a site move in without a pause? An origin answers for a key until that is written or deleted here, and the shard's log decides every race.
- [4320](../4320-erasing-a-prefix.md) Erasing a prefix. How does a site show that a user's photos are gone? Each shard drops their rows, and an expiry in its state then has every replica purge its own files.
- [6102](../6102-the-last-chunk-travels-with-the-seal.md) A file's last chunk travels with its seal
- [6809](../6809-two-losses-that-stay.md) Two losses that stay. Can a revival merge copies, and can a backup hold whole commits? Neither was built, for these reasons.

## Bugs

- [367](../367-removing-a-folder-saves-half-written-files.md) Removing a lock or a folder saves half-written files
- [1502](../1502-a-file-that-never-came-back.md) A file that never came back
- [1620](../1620-two-more-misreadings.md) Two more misreadings of an operator's files
- [1623](../1623-a-clock-that-is-behind-got-new-objects-deleted.md) A clock that is behind could get new objects deleted
- [2282](../2282-a-drained-node-had-the-last-files.md) A node that was "drained" had the last copy of files
- [2283](../2283-settled-while-a-holder-lacked-files.md) The cluster was settled while a holder lacked files
- [2285](../2285-a-disk-that-was-away-lost-its-files.md) The files of a disk that was away counted as lost
- [2323](../2323-ages-are-counted-by-shards.md) Wrong wall clocks made lifecycle rules delete new objects
- [2324](../2324-an-abort-outlived-its-rule.md) An abort outlived its lifecycle rule
- [2325](../2325-a-mistyped-date-expired-everything.md) A mistyped date expired everything
- [2401](../2401-pruning-deleted-kept-content.md) `backup --keep` deleted content of the backup that it kept
- [2402](../2402-two-backups-were-mixed.md) A restore mixed two backups
- [2403](../2403-abandoned-sends-undid-later-writes.md) Sends that `undelete` and `restore` had given up on undid later writes
- [2404](../2404-rules-ran-during-a-restore.md) Lifecycle rules ran during a restore, which could then not be resumed
- [2416](../2416-undelete-guessed.md) `undelete` guessed when the version of that time was gone
- [2417](../2417-a-restore-gave-ids-out-again.md) A restore gave the old ids to other versions
- [2420](../2420-a-job-took-an-undeleted-object.md) A job took an object that was made after it, once that was undeleted
- [2422](../2422-a-damaged-manifest-stopped-backups.md) A damaged manifest stopped every later backup
- [2423](../2423-no-delete-marker-on-full-disks.md) On full disks, a delete in a bucket with versioning got 507
- [2525](../2525-a-file-on-a-lost-node-was-given-up-for-good.md) A file that only a lost node had was given up for good
- [2555](../2555-a-restored-key-was-ahead-of-its-epoch.md) After a restore, a revival gave out lost versions again
- [2557](../2557-a-node-that-outlives-a-restore.md) A node that outlives a restore stops shards that moved or split (open)
- [2613](../2613-undelete-hid-an-old-object.md) `undelete` hid an object whose old versions were all gone
- [2620](../2620-undelete-trusted-a-version-that-came-back.md) `undelete` took a version that had come back for current all along
- [2681](../2681-a-filter-as-an-attribute-selected-everything.md) A lifecycle filter that was written as an attribute selected everything
- [2713](../2713-one-unreadable-version-stopped-backups.md) One unreadable version or module stopped every backup
- [2714](../2714-two-backups-pruned-each-other.md) Two backups with `--keep` could prune each other
- [2715](../2715-a-second-restore-enabled-versioning.md) A second restore enabled a suspended bucket's versioning
- [2716](../2716-two-undeletes-stopped-each-other.md) Simultaneous undeletes stopped each other
- [2863](../2863-a-full-backup-disk-was-blamed-on-the-cluster.md) A backup blamed the cluster for its own full disk
- [3064](../3064-a-clock-that-was-ahead-misled-undelete.md) A clock that was ahead misled `undelete`
- [3150](../3150-scrubbing-got-every-call-refused.md) Scrubbing a slow disk got every call refused
- [3153](../3153-a-staged-commit-escaped-versioning.md) A staged commit escaped versioning
- [3154](../3154-a-put-named-bytes-that-had-rotted.md) A put named bytes that had rotted
- [3200](../3200-a-listing-that-lagged-removed-a-backup.md) A listing that lagged made `--keep` remove the new backup
- [3201](../3201-one-bad-file-voided-every-backup.md) One bad file voided every backup
- [3202](../3202-a-restore-into-a-bucket-in-use.md) One lost object needed a second cluster
- [3203](../3203-backups-gave-up-on-other-stores.md) Backups gave up on stores that throttle, and sent trailers
- [3240](../3240-a-clock-that-was-seconds-wrong-misled-undelete.md) A clock that was seconds wrong misled `undelete`
- [3241](../3241-a-delete-can-be-undone-for-a-day.md) A delete can be undone for a day. A move onto itself, or a mistaken delete, was final.
- [3255](../3255-a-valid-delete-always-deletes.md) A valid delete always deletes. A guard against moves onto themselves refused valid deletes, and still lost objects.
- [3550](../3550-what-an-outside-test-of-the-fixes-found.md) What an outside test of the fixes found. Kept deletes can go too early, and other finds of an outside test.
- [5208](../5208-crossed-appends-stalled.md) Two calls that appended to each other's object stalled for 22 s
- [5209](../5209-one-broken-link-stopped-updates.md) One broken link stopped updates and triggers
- [5210](../5210-full-disks-left-calls-pending.md) While two of a shard's disks were full, accepted calls never ended
- [5214](../5214-settled-before-a-holder-had-looked.md) A starved cluster was settled before a holder had looked at its new entries
- [5304](../5304-a-slow-origin-got-plain-puts-refused.md) A slow origin got plain puts refused
- [5500](../5500-a-resumed-pass-ended-the-copy.md) A resumed pass ended the copy
- [5501](../5501-a-key-deleted-as-the-copy-ended-came-back.md) A key that was deleted as the copy ended came back
- [5502](../5502-a-second-move-replaced-the-first.md) A second move replaced objects of the first
- [5503](../5503-done-left-old-metadata-and-tags.md) `done` left old metadata and tags
- [5504](../5504-a-copy-could-not-be-read.md) A copy could not be read, or not be made
- [5505](../5505-listings-of-minio-ended-early.md) Listings and backups of MinIO ended early
- [5506](../5506-what-was-not-copied-could-not-be-undeleted.md) What had not been copied could not be undeleted
- [5507](../5507-rules-passed-over-the-origin.md) Lifecycle rules passed over the origin
- [5508](../5508-thinned-folders-failed-a-listing.md) Thinned folders failed a listing
- [5509](../5509-a-slow-object-was-downloaded-twice.md) A slow object was downloaded twice
- [5510](../5510-one-object-at-an-origin-stopped-every-backup.md) One object at an origin stopped every backup
- [5511](../5511-keep-counted-a-damaged-backup.md) `--keep` counted a damaged backup
- [5512](../5512-undelete-was-silent-about-deletes-that-had-gone.md) `undelete` was silent about deletes that had gone
- [5513](../5513-a-silent-node-stalled-a-backup.md) A silent node stalled a backup
- [5514](../5514-a-restore-leaked-its-connections.md) A restore leaked its connections
- [5515](../5515-a-restore-dropped-a-functions-grants.md) A restore dropped a function's grants
- [5516](../5516-a-deleted-lost-file-was-still-counted.md) A deleted lost file was still counted
- [5517](../5517-restored-writes-fired-some-triggers.md) Restored writes fired some triggers
- [5518](../5518-undelete-did-not-see-a-restored-prefix.md) `undelete` did not see a restored prefix
- [5519](../5519-an-expiry-was-overtaken.md) An expiry's event was overtaken
- [5520](../5520-the-deletion-of-a-bucket-was-final.md) The deletion of a bucket was final
- [5521](../5521-a-bare-mount-point-became-a-disk.md) A bare mount point became a disk
- [5522](../5522-a-backup-lacked-the-deletes-of-a-move.md) A backup lacked the deletes of a move
- [5523](../5523-throttling-ended-a-copy-without-old-versions.md) Throttling ended a copy without old versions
- [5524](../5524-a-rule-removed-a-marker-that-only-seemed-alone.md) A rule removed a marker that only seemed alone
- [5525](../5525-a-pass-kept-metadata-behind-a-slow-object.md) A pass kept metadata behind a slow object
- [5526](../5526-a-late-send-of-a-restore-undid-a-delete.md) A late send of a restore undid a delete
- [5702](../5702-an-append-ignored-the-extension.md) An append ignored the extension
- [5703](../5703-a-commit-queued-keys-times-triggers.md) A commit queued its keys times their triggers
- [6701](../6701-deleted-keys-came-back-after-a-removal.md) Deleted keys came back when a removed origin was followed again
- [6702](../6702-a-restored-copy-missed-its-origins-overwrite.md) A restored copy missed its origin's overwrite
- [6703](../6703-the-same-bytes-in-the-same-second.md) The same bytes, put again in the same second, kept their old metadata
- [6704](../6704-undelete-was-silent-about-the-time-before-an-upgrade.md) `undelete` was silent about the time before deletes were kept
- [6705](../6705-a-refused-upload-ended-other-buckets-deletes.md) A refused upload ended other buckets' kept deletes
- [6707](../6707-a-late-send-of-a-restore-brought-a-function-back.md) A late send of a restore brought a function back
- [6801](../6801-lost-metadata-blocked-its-key.md) Lost metadata blocked its key
- [6803](../6803-only-an-operator-knows-a-disk.md) Only an operator knows a disk
- [6808](../6808-a-copy-outlived-its-object.md) A copy outlived its object
- [6810](../6810-following-again-deleted-a-finished-move.md) Following again deleted a finished move
