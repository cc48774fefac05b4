# The changelog of 0.3.0, before it was shortened

> Decision, [testing](areas/testing.md).

The changelog had grown to 6,600 words, most of them fixes to features that no release had. It now says what a user of 0.2.0 gains and must do.
These are the sections that it had, as of 5920e76a, without their links.

## 0.3.0

This release is in preparation, with format V50. The data of 0.2.0, of 38cb58ed (format V40) and of a37c69a0 (format V47) opens in it, and their functions run without being deployed again.

### Breaking

For operators:

- The format is new, so nodes of this release and those of 0.2.0, 38cb58ed or a37c69a0 refuse each other. Stop the whole cluster once and start the new release on the same folders (how). After a node's first start, the earlier release refuses its folder.
- An invocation that had begun to write when the cluster was stopped for this upgrade fails as `timed_out` with its writes listed, and is not run again, even by its trigger. Let invocations end before you stop the cluster, or look at the triggers' failures afterwards.
- A node that has had `store.disks` no longer takes an empty folder for a new disk, since it may be a mount point without its disk. After adding or replacing a disk, create the file `new-disk` in its folder.
- Deleted objects stay on the disks for a day, unless those are nearly full. If they must go sooner, lower `store.keep_deleted`.
- Nodes no longer found a cluster by themselves. After starting the nodes of a new cluster, run `driftwood init --url URL` once, and never from a service's start. A running cluster needs nothing.
- `init` is refused while a seed has the file `NAME.founded`, which every member now keeps outside its data folder. To found a new cluster on the same seeds, delete the files that the refusal names. Under systemd, install the new unit, which has a folder for it.
- A data volume that is put back from an image now counts as a copy, as copied files do, since it is behind the new file `NAME.counter` beside `NAME.founded`. Start all its peers, or run `trust` in a cluster of one.
- `revive` needs every storage node to be running or named, and otherwise answers 503 and changes nothing. Start them or name them. The named disks are banned for good: one that turns up joins as a new member.
- `revive` no longer makes a shard empty by itself. It answers 409 `NoCopyLeft` (was 504) after reviving the rest; name the shard to `--empty`.
- If a shard's newest copy is damaged and a sound one is older, `revive` shows both and changes nothing. Name the shard to `--use-damaged` or `--use-sound`. It no longer mends one from the other: use `restore --prefix`.
- After every storage node is restored from a backup and gets a later map, shards that split or moved since stay down until `driftwood revive` is run, with no names.
- The objects of a bucket whose creation a revival lost move to `recovered-ID`, and no longer appear in the next bucket of that name. Buckets that 0.2.0 made keep what they have.
- A node does not start on a setting that has two values, quotes, a trailing comment, a variable, an invisible character or a single backslash, on a secret's file in quotes, or on a token or access key that is not one line of ASCII. Mend the line that the message names. A backslash before the character keeps the old value.
- A byte order mark in a secret's file is no longer part of the secret. If `auth.secret_key_file` had one, keys that were made under it end, so make them again.
- `bench triggers`, the row `renditions` of `bench peers`, and `--rows` and `--goodput-rates` of `bench placement` are gone, and `bench placement` runs only its sweep. Drop those flags. The journal has their figures, and 9bf91d57 still runs them.
- A `#` in a setting's value, other than a secret's, and a second setting on one line stop start-up. Put a backslash before a `#` that is meant.
- A secret may have only letters, digits and `+/=_.-`, so that no unexpanded variable or comment becomes one. Any other sign or a space stops start-up. To keep such a secret, write it in the settings file with a backslash before each such character, and a line's end as `\u000a`, instead of in the environment or a file of its own.
- `certs --revoke` revokes nothing if its folder knows no certificate for one of the names. Mend the name, or first make a certificate for it.
- `tls.revoked` needs a list for each authority in `tls.ca`, so join them. Putting an older list back no longer undoes a revocation: make a new certificate.
- Commands use `DRIFTWOOD_TOKEN` on a cluster from `up` too. Unset it to act as the owner.
- `up` no longer replaces a function that it did not deploy. In a folder of 0.2.0, `undeploy` the shipped functions that you want renewed, delete `shipped.json`, and run `up` again.

For functions and their callers:

- An invocation's writes take effect together when it succeeds, and a failure writes nothing. A program that reports progress through an object, or waits for an answer to its own write, must be split into two invocations. One that saves a report and then exits with 1 must exit with 0, and say in its result that it failed.
- A file that was closed is no longer saved if its program then fails. Exit with 0 to keep a report. `./driftwood run` behaves alike.
- A rival for a lock no longer sees `EEXIST` or `conflict` while another invocation runs under it: it is run again. A lock guards nothing outside the store before its program has ended.
- A program that takes a lock or makes a folder is run again if one of its listings changes. List a busy folder in a call that takes no lock.
- Calls that append blindly to several objects take turns, so that all have one order, and may get 429. Send such a call again, or append to one object.
- A file that is renamed or edited keeps its metadata, so its new name no longer decides its `Content-Type`. Write a new file for that.
- `writes` has one item for each object, not for each write, and a lock that was made and removed again is not listed. Count objects, or compare versions.
- An invocation that needs a shard which stays down past its deadline fails as `timed_out`, and is no longer suspended. Send it again under a new id. The metric `driftwood_invocations_suspended` is gone: alert on `driftwood_shards_unreachable`.
- The codes `version_gone` and `replay_diverged` are gone. `conflict` now comes with status 500, and only if other writers kept changing a key until the deadline. A triggered invocation has no successors.
- A write outside its call's home shard keeps a receipt of about 200 bytes for as long as the call's record. Allow for that on the disks. A revived shard is home to no new call until every other shard has answered it.
- After a revival, a call that has lost some of its writes changes from `succeeded` to the failure `writes_lost`, which lists those that are left. Look at them before you send it again under a new id.
- The shipped `append` prints `{"appended": BYTES}` in place of `{"version", "size"}`. Read those from the record's `writes`.
- Without `format`, `transcode`, `thumbnail`, `preview`, `contact_sheet` and the SDK's picture calls refuse an output that is named as any other known format, such as `.m3u8`, `.ts` or `.json`. Name the `format`, or rename the output.
- HEVC with transparency fails as `bad_media`, and no longer comes out opaque. Convert it to WebM or ProRes. So does an animation from a GIF without its last mark, and a fragmented MP4 that is shorter than it states. Rewrite such a file with FFmpeg if it is whole.
- A HEIC sequence becomes an animated WebP. Ask for another format to get its still picture.
- In newly built JavaScript, `localeCompare` and the `toLocale...` methods give Node's result, or throw for a locale or option that they lack. Remove that argument, or bundle a library.
- Deploying again keeps a function's grants and each limit that is not named. To widen it, pass `--read '*' --write '*'` or the limit, or delete it first.

For triggers and requests:

- A job's or a trigger's call for a write commits nothing once its object has been deleted, and ends as `object_deleted`, so a deleted photo gets no new size. A trigger that logs every write now misses those that a delete overtakes: add `delete` to its `on` to see that. If one trigger moves or deletes objects that another works on, let the first watch the second's outputs instead.
- A trigger, job or preset that looks mistyped gets 400, such as one with `{Key}`, one `output` for all objects, or `.jpg,.png` as one suffix. Mend it, or add `"as_written": true` or `--as-written`. Stored ones run as before. The buckets in a preset's `read` must exist.
- `+` in `x-amz-copy-source` is a space, as in S3. Write a key's plus sign as `%2B`.
- In imgproxy's URLs, `?` and a number after an `s3://` source name its version.
- The Java library writes `1.0` as `1` and control characters in lower case, and that for Node.js sends what a `Map` or a `Set` holds. Both refuse NaN. A resend with other bytes gets 409, so let such calls end before you change the library.
- The library for Node.js throws for arguments and options that JSON would lose, such as a function or a promise, and for an expiry that is no valid `Date`. Pass plain values. Its signer takes a `Map`.
- A header that begins with `X-Driftwood-` or `Driftwood-` is refused by an operation that does not act on it, and so is an attribute in an XML body. Remove the header, and write the attribute as an element.
- Replacing a trigger may only widen its prefix, and otherwise gets 409 `prefix_changed`. To move one, make a second trigger and delete the first.
- `{event}` in a trigger's arguments is now filled in, with `write` or `delete`. If a trigger's function needs that text as it is, give it other text before you upgrade.
- A request with a doubled or invalid `Host`, or with none in HTTP/1.1, gets 400. Give hand-written health checks a `Host`, or use HTTP/1.0.
- A multipart upload that copies from its own target gets 412 if that has changed, and 400 if it is a whole copy without new metadata. To remove all metadata, use CopyObject.
- Signature Version 2 gets 403 outside S3. Presign paths under `/v1/` with Version 4.
- Deleting a function whose first deployment is under way gets 200 and not 404, since it stops that deployment.
- Arguments with a field that is given twice get 400, and so does a rendition's `expires` in milliseconds. Give the field once, and the time in seconds.
- S3 requests get 400 at a name in the certificate that lies under one of `http.domains` or under another of its names, or that begins with a bucket's name, since it may be a bucket's. If it is an endpoint, add it to `http.domains`.
- Where versioning is enabled, a slow copy or completion sends no early 200, which would lack the version's id. Raise the SDK's timeout for reading if your copies take longer.
- A lifecycle rule's days must also pass on the shard's own clock, so that no wrong clock deletes early. Objects of 0.2.0 count theirs from the upgrade. Put rules with a future `Date` again, to guard them too. A `Date` must be a midnight in UTC after 1971.

### Added

Work in the background:

- Jobs run a function exactly once for each object under a prefix, with progress, a rate, pause and retry.
- Triggers act on deletes, only on some suffixes, or at a rate. `trigger put --existing` covers old and new objects with no gap.
- Given `event`, `thumbnail` deletes a deleted photo's thumbnails.
- Notices post the outcome of a call, a trigger or a job to your application, signed as Standard Webhooks specifies.
- `driftwood invocations --failed` lists failures with their arguments, time and caller. A trigger's failures come in pages.
- `Prefer: background` makes a call give way to others.

Pictures, clips and sound:

- `stream` serves any clip as HLS that is made when it is first watched, and a storyboard with its WebVTT.
- `preview` writes MP4 in H.264 and AAC, upright and tone-mapped.
- `transcode` normalises loudness with `lufs`, and gives a waveform.
- `thumbnail` takes `dpr`, `enlarge`, `focus`, `gravity: smart`, `offset`, `region`, `rotate`, `flip`, `blur`, `sharpen`, `extend`, `padding`, `background`, `watermark`, `placeholder`, `alpha_format` and three more fits. The picture library gains the like.
- Presets are named renditions that may need no signature.
- URLs that were signed for imgproxy work.
- A rendition's URL may name its signed parameters in `signed`, for CDNs that sort queries.
- Pictures are read from JPEG XL, BMP, TIFFs of floats, and the previews in DNG, CR2, CR3, NEF, ARW, RAF and RW2 files.
- Clips are read from motion photos, MPEG-TS, AVCHD, MPEG-PS, AVI, Motion JPEG, MPEG-1, 2 and 4, H.263 and ProRes.
- Sound is read from AC-3, E-AC-3, MP2, AMR, ADPCM, AIFF and CAF.
- `probe` gives `has_alpha` for a WebM, and `frames` for an animated PNG or AVIF.

Functions:

- Modules may use all of WebAssembly 2.0, extended constants, SIMD and relaxed SIMD, with the same results on every processor.
- `dw_open_rendition` and `driftwood.openRendition` open what another function makes of an object, which is computed once.
- `dw_append_blind` and `driftwood.appendBlind` need no look-up. An append's item in `writes` has the object's `size`.
- Scripts get `crypto`, `Buffer`, `URL`, `structuredClone`, every encoding of `TextDecoder`, a part of `Intl` and eight of Node's modules. In a checkout, building one needs npm.
- Go, Zig and AssemblyScript are documented.
- A function keeps its last ten versions, and `driftwood rollback` brings one back.
- `key create --deploy PREFIX` lets a key deploy within its own grants.

Objects:

- S3's versioning, the rights `--read-versions` and `--delete-versions`, and `driftwood undelete`.
- A delete can be undone for a day in every bucket, with `undelete`.
- Lifecycle rules with `Expiration`, `NoncurrentVersionExpiration` and `AbortIncompleteMultipartUpload`.
- Reading by `partNumber`, tags, stored checksums of objects and parts, GetObjectAttributes, and reading ACLs. The AWS SDK for Java and MinIO's client work.
- A bucket can have an index of names, with which a listing needs only the shards of its keys. A scan goes through one shard at a time.
- The Java client's `NodeClient` sends one request to one node.

Operating:

- `driftwood backup` and `restore`, to a folder or another S3 store, from one machine or several. Backups replace their own bad files, a restore puts back all that is sound, and `restore --prefix` mends a bucket that is in use. Deploy a function of 0.2.0 once more, so that a backup can have its code.
- Later releases can be rolled in while the cluster serves, and back until `driftwood upgrade finish`.
- The archive has its functions compiled, and its `init` deploys them. Settings can come from the environment, and there are files for containers.
- `store.disks` gives a node further disks. It outlives the loss of one, and repairs only what that held.
- `auth.previous_secret_key` keeps keys and signed URLs working while the secret key is changed.
- `revive` prints its plan and what each shard may lose, and `--dry-run` stops there.
- A drain says what is in its way, and `drain --cancel` ends it.
- Tables are scrubbed, and a damaged one is replaced from its leader.
- A node checks its kernel and file system when it starts. It needs hard links, and warns of `vm.overcommit_memory=2` and of file systems other than ext4 and XFS.
- Metrics and the console show calls and CPU time by function, disk space, each bucket's bytes and each node's release. There are alerts for a disk at 80% and an expiring certificate.
- In a checkout: `test --quick`, `chaos --traffic accounts` and `jobs`, and `bench age`, `codecs`, `jobs` and `shards`.

### Changed

- A full node refuses at once, and keeps serving its capacity. In a flood, a refusal names no `id` unless its request did.
- Jobs and triggers compute only on idle cores, and get no visitor refused. An async call waits for a disk that has stopped.
- Overload no longer makes shards count as unavailable or makes busy nodes hand over their leads, and new work avoids a silent node after half a second.
- A shard splits once it holds 512 GiB or stays very busy, and scrubbing speeds up to cover the disks in a week.
- Jobs, backups and resent listings no longer need all shards to be up at once. Starting a job takes 40 s to fail while a shard stays down.
- A notice's status alone decides whether it was taken, and `Retry-After` is heeded.
- Terraform can set lifecycle rules, a new multipart upload names its checksum, and imgproxy's URLs work behind proxies that escape colons or merge slashes.
Speed, for which the benchmarks have the figures:

- HEIC, JPEG, PNG, WebP, H.264, HEVC, VP9, AV1, MP3 and Opus all take less CPU time. JPEG and MP3 outputs have other bytes.
- A preview of a phone's clip decodes and reads only the frames that it needs, so damage in others no longer fails it. `--mix real` measures such files.
- A routed id takes one log entry, and a plain `Idempotency-Key` with one output two. While its write is in doubt, a look-up may get 503 in place of `pending`.
- A call that runs for 0.4 to 3 s takes no entry more, and a look-up finds it only once it has ended.
- `Prefer: first-send`, which the client libraries say for the ids that `invoke` makes, saves a round trip. `driftwood load` routes its ids unless it is given `--plain-keys`.
- A busy node runs the call with the least slack first, and calls that wait for one object share its read.
- While the setting `intermediates` is on, which by default follows `reuse`, `thumbnail` and `contact_sheet` decode a large photo other than a JPEG once, and make later sizes from a smaller picture. Their bytes differ a little, and `"direct": true` asks for the source.
- A call makes fewer requests between nodes, and fewer syncs. On full cores, invocations share the work of their commits, which can add up to 0.1 s.
- Objects are read with `O_DIRECT` into a pool within the node's `memory`, limited by `store.read_cache`. If you relied on the page cache, give the node that memory.
- Objects of up to 256 KiB, and not 64 KiB, are committed in one log entry. They are written twice on each holder, however large their shard grows.
- A node that was away is sent only the log that it missed. A whole state travels as files, and resumes after a crash.
- Repair uses many nodes and whatever links and disks have idle. `store.repair_rate` is only a cap, of `1g` by default.
- Completing a multipart upload copies nothing.
- Moving a function is fast on kernels before 6.7 too, such as Debian 12's.
- With `engine = jvm`, `transcode` takes 1.5 to 2 times as much CPU time, and each node compiles a function of 0.2.0 again.

Invocations:

- A run's writes to one object are stored as one version. Each run draws its own random bytes.
- A bucket that is deleted just before a commit, or an append past 5 GiB, fails the invocation as `write_rejected`. `history_limit` counts only the names that are written.
- Calls that contend for a key are served oldest first. One that queues for 3 s gets 429, and calls that write often are no longer refused on a guess.
- A read, listing or write of a key that is being committed gets 503 while that invocation's home shard is down.
- Ids are routed to the first of `renditions` if there is no `output`.
- The reply to an async send can take 2 s in a sudden burst of slow calls, and 4 s while its function's calls queue for keys.
- A call that would hold one shard's key while it waits for another's slow disk gets 503.
- Calls share their computing from 1 ms on, and not 5 ms.
- Deploying the same module again keeps its renditions and their ETags. The upgrade changes every such ETag once.
- The index of renditions is on disk, so `renditions.keep` counts across restarts. `renditions.cache` is a tenth of the disk by default.

Media:

- `thumbnail` without a size converts the picture at its own size.
- A crop of a HEIC or AVIF decodes only the tiles that it touches, so damage elsewhere no longer fails it.
- `probe` calls a camera's raw file `raw`, and gives the photograph's size.
- A seek in FLAC or Ogg reads everything before the excerpt, and `probe` reads all of an Ogg file.
- An animated PNG that is cut short is `bad_media`, and its still is its first frame.

Objects:

- A read passes over parameters that are not S3's, and a rendition's URL over whatever follows its signature.
- Unfinished uploads are listed by key, as in S3. Page with both markers.
- A form upload's `Location` is a whole URL.
- With more than twelve shards, pages after a `continuation-token` are read ahead by up to 30 s. Use `start-after` for a page that must show writes made since the first.
- A bucket in which programs often `stat` missing files gets a small index by itself, unless its index is `off`.
- Deleting a bucket, and collecting replaced versions, unused code and abandoned uploads, no longer need all shards at once.

Operating:

- `cluster.founding_nodes` is the fewest storage nodes with which `init` founds a cluster. The default is 1, and 0 refuses every `init`.
- Nodes get replicas in proportion to their disks. Give them one `store.capacity` for even shares.
- A shard that needs a slow disk admits data only as fast as that disk commits it, and refuses the rest with 503.
- A node whose disk has stalled stops being ready after 16 s, and not 4.
- `certs` moves the serial numbers of `serials/` to `issued.txt`. Back up that file with `ca.key`.
- `driftwood_refusals_total` counts `short_of="backlog"` under `share`. Log lines name other classes.
- In `chaos`, the check ATOMIC replaces FINISHED.
- The manual has one table of limits, the codes of failures and a glossary.
- The `log` of a failed call begins with what it printed, such as the lines of `console.log`.
- `upgrade finish` does not wait for nodes that are drained and stopped.

### Fixed

Lost data:

- A job with a mistyped placeholder wrote all its results to one object.
- Functions lost one another's updates. One that reads an object and writes it is now run again if another came first, and `rename` is atomic.
- A slow call could overwrite an output that was made from a later version of its input.
- Nodes that all started without their data folders founded a second cluster.
- After a revival, a resent call or a trigger could write twice, and a call that was committing could succeed without all its writes. `revive` now lists the calls that have lost writes.
- Objects that moved to `recovered-ID` got new ETags and dates, and a revival from a banned disk could give out lower versions although the clocks were right.
- `revive` could drop a last copy, reuse versions and show deleted objects.
- After a revival, a lost deletion of a bucket could return and take new objects with it, and one node could go on obeying a lost bucket, key or policy.
- A node was called drained while it had the last copy of files, and a cluster settled while a holder lacked files.
- A split by hand, after a restore that one node had outlived, could drop keys.
- A read error, a volume that was full for a moment, or rot in an old part of a log could discard every replica of a shard. A replica now stays closed until it can be read or mended, and its node's health is `damaged`. A sync that fails for want of room stops the node.
- A cluster of one could cut saved writes off a damaged log, and serve old values. Its commits now take three syncs.
- A lost table or manifest, or a command that needed a value which every holder had lost, stopped a whole shard. Leaders now try each command before they log it.
- A shard with a full disk served no reads after an election that left a write in doubt. Each storage node keeps 8 MiB for that.
- Two full disks elected no leader when the third holder had died.
- A function's commit that was decided just after versioning had been enabled kept no old versions. Enabling now waits for such commits.
- A job could pass over objects of a commit that had been seen before it started.
- The console and `status` say how many shards can be read and written, and what each node really leads. The console keeps failures through a restart, marks all that is stale, and shows calls a second.
- The example site judges an upload by its contents, keeps its name, tells of one that a reload interrupted, and never enlarges the wrong photo. Run `setup.js` again for its new bucket.
- A put of a small content that is put often could be confirmed although its shared bytes were damaged.
- A triggered call whose writes a revival had lost was missing from its trigger's failures.
- A revival was refused if a busy member missed one roll call.
- Scrubbing a slow disk got every call and download that needed it refused.
- One flipped bit on a cluster of one, or on each holder, could stop a shard or a node for good. Tables now have parity, which takes about 2% more room, and small files have a spare. Replacing a damaged object no longer stops its shard.
- A call that had found a key missing could overwrite a write to it. `drain` could succeed while its node had the last copy of files.
- `revive` preferred a sound copy of any age to a new one with a bad block. A file that was given up as lost was not sought again when a node returned.
- Damage to a blob file's header spread to other replicas, and damage in different places on all holders stopped a shard. Logs are now scrubbed too.
- A refused write or a stalled disk could hang a whole node, and a bad sector in a file's last copy held up its shard's repair.
- After a failed sync, a restarted node could confirm what was only in the page cache.
- Triggers kept only 1,000 failures a shard, and changing one could miss writes when clocks were wrong.
- `aws s3 mv` of a folder onto itself deleted objects over 8 MiB.
- On s3fs, `cp -p` and `tar x` failed.
- Nine receivers that hung held up all other notices.
- An MPEG-PS gave nearby frames at 23.976 frames a second, after its last time or after a cut, and `probe` overstated the length of a cut one.

Access:

- Each resend of an id ran before its home had counted it.
- `getentropy` was predictable. It is now ChaCha20 under a secret seed, which for a rendition is keyed by `cluster.secret`.
- `certs --revoke` missed certificates whose serial numbers its folder lacked.
- A copy onto itself undid a change of tags, and a lifecycle rule could abort an upload after the rule was removed.
- `run` lost files behind a link, or when it could not save them all. `build` could overwrite its source.
- A token with a byte order mark or a line's end was printed in an error.
- A multipart upload forgot the checksum that its creation asked for, and a checksum without padding broke boto3's downloads.
- s3cmd got 501 for some copies, and 403 for a bad value. A proxy's `x-amz-cf-id` broke signatures, and a badly encoded tracking parameter broke links.
- A form filled the file's name only into its key, and `format=auto` sent some browsers photos as PNG.
- An absolute request target did not override `Host`.

Wrong results and refusals:

- A node whose clock was far ahead gave its keys future dates. It now uses the others' time.
- A node whose clock was seconds or minutes wrong misled `undelete`. A clock that is over 2 s from the others' no longer dates writes.
- A lock missed a change to a listing that was undone again. A run under a lock now lists three times.
- On the JVM engine, a fork's tasks got a quarter of the CPU time that their parent would have.
- A node whose clock was shifted by libfaketime stopped its own calls.
- A fork of many tasks with a large heap timed out. They now share the heap, or get `memory_limit` if they have neither room for that nor time to copy it.
- `preview` gave other frames of a clip that was copied from AVI or a bare stream, showed what a clip crops on its left, and ignored the range of RGB.
- `probe` missed the shape of pixels and the crop that only a video itself states, counted an MP3's delay and padding, and left out sound after a live recording's last frame. HDR with rare primaries had wrong colours.
- An MP3 below 64 kbit/s began late. A GIF with a stray byte, and a HEIC or AVIF whose alpha has another size or whose picture is derived from others, were refused.
- In scripts, the decoders of text, `Buffer`, streams, `path`, `Intl.NumberFormat` and signals to abort differed from Node's. Build a script again to mend it.
- Bright colours in HDR pictures changed their hue, and HD clips that name no colour matrix got the wrong one.
- Transparency was dropped from WebM, from tiled HEIC and AVIF, and by `format=auto`. Animated PNG and AVIF became stills.
- A recording that names no speakers could come out silent, and sound beyond full scale was clipped.
- A join in a large FLAC or Ogg file passed unnoticed.
- Photos from phones of 108 and 200 megapixels were `too_large`.
- `"format": "jpg"` and lists with a byte order mark were refused. A bad list's error now has its line and column.
- A multipart upload returned no `Location`.
- A byte order mark became part of the first setting, and a comma in `data_dir` stopped a node after it had joined.

Availability:

- Accepted calls that were short of memory kept each other from it until they timed out. The oldest now goes first.
- A gateway with a wrong clock starved its own calls for a contended key, or those of all other gateways.
- Functions that read a key under locks, or that put it beside an output of their own, shut its other writers out.
- On busy cores, blind appends made calls that read the same log run again until they failed.
- A burst of calls with thousands of effects was accepted and then timed out. Its excess now gets 429.
- A call that ran out of time at a slow shard could be told `conflict`. It now gets `timed_out`.
- Calls gave up on slow commits that were succeeding, and began ones that could not end in time, so outcomes took over 30 s. A call whose commit would not fit now gets 429.
- On busy nodes, blind appends and calls that took turns at the same key made each other fail, and a lost turn could block its key for 30 s.
- Calls that queued for a key failed as `conflict` if they were sent twice at once, or if a swamped leader shed their requests for turns. More of them now get 429.
- A commit that waited for a dead shard kept its healthy keys from other calls for many seconds, and a key that such a shard blocked took 7 s to answer 503.
- A program whose listing needed a silent shard was accepted and then timed out. It now gets 503.
- A shard that needed a starved node failed the calls that it had accepted, and busy nodes accepted calls that were still queueing for a key.
- A gateway whose clock was ahead could make an outcome late after a restart.
- Shards on slow disks lost their leaders, and could take over a minute to elect others.
- Under a locale other than English, a full disk or a bad sector stopped the node.
- A sudden surge for one object or function made most other calls late.
- One call with thousands of writes got its function's cheap calls refused.
- Uploads that shared a thin link starved one another.
- A request of several steps could outlast its deadline.
- A split could fill its disks.
- A burst of large results could kill a node, and calls that were short of memory were accepted and then timed out. Most of the excess now gets 429.
- Slow uploads made calls that write time out. A node now takes a ninth fewer uploads from clients at once.
- A call timed out if it wrote a file near the limit, forked with a large heap, or wrote thousands of objects to an indexed bucket. One that can never fit its node now fails as `memory_limit`.
- Connections beyond a node's limit were closed without an answer. They now get 503.
- A node that became a new member closed its clients' connections. They now get 503, or 504 for a write that was under way.
- Under load, a rendition could be cut short after its 200. Forks kept memory after they had ended.
- `revive` picked a damaged copy though sound ones were there, overlooked those in `damaged/`, and reported success for a shard that stayed down.
- `preview` and `stream` gave wrong frames of clips with B-frames that were in AVI or copied from it. MPEG-PS lost its first or last frames and sound that began late, and its H.264 was taken for MP3.
- A TIFF's unspecified fourth band was taken for premultiplied alpha, and a script's options were dropped if they were a `Map`.
- Code that a revival had lost could not be deployed again.
- Nodes of two releases were advised to `trust` their disks, and a cluster that was restored whole was advised not to.
- A storage node whose role became `compute` did not wait for others to take its replicas.
- A node that had just returned could be reported as caught up.
- Deleted small objects and expired records gave their space back only on a nearly full disk.
- Widening a trigger with `existing` got 200, and skipped the objects that it added. It now gets 400: start a job for them.
- A function could replace a put that the listing of a rendition had missed, or one in a folder that it had emptied. A lock missed names behind a subfolder that had filled its page.
- Two nodes that were given up while paused went on serving beside the revived one. A node that starts or resumes now asks whether it is banned, which takes up to 2 s.
- After a revival a trigger could act twice. Retrying all failures now passes over those with `writes_lost`, unless `--writes-lost` or `?writes_lost=true` is given.
- `revive` gave up a newer copy for damage that an older one could mend.
- A trigger, a deployment or a rollback could get 503 or 409 although it had taken effect. It now gets 504.
- `preview` skipped the frames before a clip's first keyframe, and refused pieces with intra refresh and transport streams of one frame. `probe` lacked the rate of AAC in those streams.
- `thumbnail` ignored the peak of an HDR JPEG XL, and the shape of an AVIF's pixels. Results of the latter change size.
- boto3's Version 2 URLs got 403 for a page of parts, and for an empty response header.
- In scripts, `BigInt.asUintN` could be negative, and a negative BigInt could compare wrongly with a negative Number. Build and deploy a script again to mend it.
- `preview` and `stream` skipped or refused the first whole frames after intra refresh, and refused frames of a cut Matroska clip and the sound of a split program stream.
- Streams ended early or jumped back when Chromium changed their size, some copied segments did not play alone or lost their colours or cropping, and `BANDWIDTH` could be far too low. Playlists now also have `AVERAGE-BANDWIDTH` and `FRAME-RATE`.
- `probe` gave a wrong length for a transport stream that begins between keyframes, for MPEG streams of sound alone, and with a pause at either end of a program stream.
- A secret with an unexpanded variable passed if it had a few digits or odd signs. Fewer generated passwords are taken for one.

## 0.2.0

This is commit 9bf91d57, with format V37. It mends 0.1.0, and the journal has an entry for each bug.

### Breaking

- Data folders and nodes of 0.1.0 are refused, and there is no upgrade.
- A cluster of one whose folder was copied waits for `driftwood trust`.
- A copy onto itself needs `REPLACE`, as in S3, and a PUT without a length gets 411.
- Keys, ids and arguments that are not valid text are refused, where they were changed.

### Changed

- Every commit waits until witnesses have synced it, so a restored disk is caught however recent its copy is.
- After `revive`, versions jump to about 5×10¹⁴.
- Bursts that could not be finished get 429, and one key's records may take only half of a disk's room.
- Damaged media that used to succeed is `bad_media`. An animated WebP shows slow changes, and can be several times as large for it.
- A node that runs out of memory exits.

### Fixed

- Saved data could be lost in moves, on full disks, in revivals and while a bucket was deleted.
- Restarts, slow disks and stalled moves could stop a shard whose majority was up.
- A module could leave the native sandbox, a view could get wrong bytes, and files lost updates behind a lock.
- Ended keys' triggers went on, and a revoked intermediate certificate still worked.
- Requests, listings, modules and TLS handshakes were in no budget of memory.
- Cropped WebP, transparent TIFF, deep pictures, edit lists and excerpts came out wrong, and many valid files were refused.

