# The bugs

Each entry says how a bug showed, its cause, its fix, its test and its cost. The [known issues](../docs/known-issues.md) say which are open, and [the main index](README.md) has the decisions.

## Since 0.2.0

| | The bug |
|---|---|
| [1502](1502-a-file-that-never-came-back.md) | A file that never came back |
| [1531](1531-random-bytes-were-predictable.md) | Random bytes were predictable |
| [1572](1572-a-copy-in-parts-onto-itself.md) | A copy in parts onto itself |
| [1580](1580-one-tone-mapping-for-pictures-and-clips.md) | Bright colours in HDR photos changed their hue |
| [1582](1582-transparency-and-animation-were-dropped.md) | Transparency and animation were dropped without a word |
| [1583](1583-recorders-were-silent-or-clipped.md) | A recorder's WAV came out silent, or clipped |
| [1584](1584-a-join-is-searched-for-up-to-the-excerpt.md) | A join in a large FLAC or Ogg file passed unnoticed |
| [1620](1620-two-more-misreadings.md) | Two more misreadings of an operator's files |
| [1623](1623-a-clock-that-is-behind-got-new-objects-deleted.md) | A clock that is behind could get new objects deleted |
| [1700](1700-a-restored-parent-split-away-its-childs-keys.md) | A restored parent split away its child's keys |
| [1820](1820-the-last-two-corners-that-lost-data.md) | Two corners that still lost data |
| [1966](1966-a-broadcast-is-searched-from-its-start.md) | A broadcast is searched from its start |
| [2010](2010-a-disk-that-died-in-a-sync-never-returned.md) | A disk that died in a sync never returned |
| [2011](2011-what-a-check-of-the-newest-features-found.md) | Six faults in the newest features |
| [2171](2171-a-sweep-between-two-counts.md) | A sweep between two counts |
| [2200](2200-the-sdk-overtook-open-files.md) | The SDK overtook open files |
| [2201](2201-listings-hid-lost-updates.md) | Listings hid lost updates |
| [2202](2202-a-delete-was-dropped.md) | A delete was dropped |
| [2203](2203-a-write-in-between-let-an-older-output-in.md) | A write in between let an older output in |
| [2204](2204-a-listing-was-no-input.md) | A listing was no input |
| [2205](2205-an-output-was-labelled-with-its-first-look.md) | An output was labelled with its maker's first look |
| [2206](2206-a-commit-landed-in-a-new-bucket.md) | A commit landed in a new bucket of the same name |
| [2207](2207-a-rename-dropped-metadata.md) | A rename or an edit dropped an object's metadata |
| [2208](2208-a-lock-did-not-guard-listings.md) | A lock did not guard what was listed |
| [2209](2209-a-busy-input-froze-an-output.md) | A busy input froze an output of many |
| [2210](2210-blind-appends-landed-in-opposite-orders.md) | Blind appends landed in opposite orders |
| [2211](2211-locks-left-delete-markers.md) | Locks left delete markers |
| [2212](2212-a-rendition-missed-its-openers-write.md) | A rendition missed its opener's write |
| [2213](2213-a-later-task-read-an-older-version.md) | A later task read an older version |
| [2214](2214-a-missing-folder-was-in-no-record.md) | A missing folder was in no record |
| [2215](2215-the-jvm-engine-got-no-more-cpu-time.md) | The JVM engine got no more CPU time than native code |
| [2240](2240-an-error-of-io-discarded-the-last-replicas.md) | An error of I/O at a replica's opening discarded it, on every holder |
| [2241](2241-rot-in-an-old-log-discarded-a-sound-state.md) | Rot in entries that nobody needed discarded a sound state |
| [2242](2242-a-lone-node-went-back-in-silence.md) | A lone node cut off saved writes, and served old values |
| [2243](2243-a-blob-files-header-was-not-checked.md) | A flipped bit in a blob file's header spread to every replica |
| [2244](2244-scattered-damage-stopped-a-shard.md) | One flipped bit on each of three disks stopped a shard |
| [2245](2245-passing-read-errors-stopped-shards.md) | Read errors that passed stopped shards until a restart |
| [2246](2246-a-refused-write-wedged-its-node.md) | A write that was refused during a long append wedged its node |
| [2247](2247-a-stalled-disk-took-every-carrier-thread.md) | A stalled disk took every carrier thread |
| [2248](2248-a-bad-sector-blocked-repair.md) | A bad sector in a file's last copy blocked its shard's repair |
| [2249](2249-a-silent-disk-kept-its-callers.md) | A silent disk was given up, and kept every thread that had touched it |
| [2250](2250-a-closed-replica-passed-for-starting.md) | A node with a closed replica said that it was starting |
| [2251](2251-revive-took-a-damaged-shard-for-a-new-one.md) | `revive` took a damaged shard for one that had yet to begin |
| [2252](2252-replacing-a-damaged-value-stops-its-shard.md) | Replacing a value that has no sound copy stops its shard |
| [2253](2253-a-tables-filter-was-not-checked.md) | Damage to a table's filter passed every check |
| [2280](2280-a-lost-deletion-came-back.md) | A deletion that a revival had lost came back |
| [2281](2281-one-node-believed-in-a-lost-bucket.md) | One node went on believing in a lost bucket |
| [2282](2282-a-drained-node-had-the-last-files.md) | A node that was "drained" had the last copy of files |
| [2283](2283-settled-while-a-holder-lacked-files.md) | The cluster was settled while a holder lacked files |
| [2284](2284-revive-picked-a-damaged-copy.md) | `revive` picked a damaged copy, and overlooked sound ones |
| [2285](2285-a-disk-that-was-away-lost-its-files.md) | The files of a disk that was away counted as lost |
| [2286](2286-lost-code-could-not-be-deployed-again.md) | Code that a revival had lost could not be deployed again |
| [2287](2287-init-on-empty-seeds.md) | `init` on empty seeds founded a second cluster |
| [2288](2288-trust-was-the-advice-for-every-wait.md) | `trust` was the advice for every wait |
| [2289](2289-a-record-said-succeeded-of-lost-writes.md) | A record said `succeeded` of writes that a revival had lost |
| [2320](2320-a-copy-onto-itself-undid-tags.md) | A copy onto itself undid confirmed tags |
| [2321](2321-a-move-onto-itself-deleted-objects.md) | A move onto itself deleted its objects |
| [2322](2322-a-certified-name-chose-the-bucket.md) | A name in the certificate sent requests to another bucket |
| [2323](2323-ages-are-counted-by-shards.md) | Wrong wall clocks made lifecycle rules delete new objects |
| [2324](2324-an-abort-outlived-its-rule.md) | An abort outlived its lifecycle rule |
| [2325](2325-a-mistyped-date-expired-everything.md) | A mistyped date expired everything |
| [2326](2326-version-2-left-parameters-unsigned.md) | Signature Version 2 left the JSON API's parameters unsigned |
| [2327](2327-a-new-authority-forgave-a-stolen-node.md) | A new authority's list forgave a stolen node |
| [2328](2328-revoking-by-name.md) | A revocation missed certificates that its folder did not know |
| [2329](2329-a-variable-became-the-token.md) | A variable became the owner's token |
| [2330](2330-run-wrote-through-a-link-that-it-did-not-read.md) | `run` wrote through a link that it did not read |
| [2331](2331-a-failed-run-had-saved-some-writes.md) | A failed `run` had saved some writes |
| [2332](2332-build-overwrote-its-source.md) | `build` overwrote its source |
| [2333](2333-up-replaced-a-users-function.md) | `up` replaced a user's function |
| [2334](2334-commands-ignored-the-users-token.md) | Commands ignored the user's token |
| [2335](2335-an-expiry-in-milliseconds.md) | An expiry in milliseconds never came |
| [2336](2336-secrets-as-editors-save-them.md) | Secrets as editors save them |
| [2337](2337-an-argument-given-twice.md) | An argument that was given twice was taken |
| [2338](2338-version-2-cannot-show-its-life.md) | A URL of Version 2 cannot show how long it was signed for |
| [2339](2339-an-upload-forgot-its-checksum.md) | A multipart upload forgot the checksum that it was asked for |
| [2340](2340-an-unpadded-checksum.md) | A checksum without padding made an object unreadable |
| [2341](2341-s3cmds-copies-were-refused.md) | s3cmd's copies were refused |
| [2342](2342-a-tracking-parameter-broke-a-link.md) | A tracking parameter broke a link |
| [2343](2343-a-form-stored-its-variable.md) | A form stored `${filename}` |
| [2344](2344-a-proxys-header-broke-signatures.md) | A proxy's header broke signatures |
| [2345](2345-auto-sent-photos-as-png.md) | `format=auto` sent photos as PNG |
| [2346](2346-s3cmd-was-told-access-denied.md) | s3cmd reported a bad value as "access denied" |
| [2360](2360-a-wrong-clock-starved-other-gateways.md) | A gateway's wrong clock starved rivals for a key |
| [2361](2361-readers-under-locks-shut-out-writers.md) | Readers under locks shut out a key's writers |
| [2362](2362-rivals-at-a-shared-output-took-no-turns.md) | Rivals at a shared output took no turns |
| [2363](2363-slow-turns-were-spoilt.md) | Writers who take no turns spoilt slow turns |
| [2364](2364-calls-with-many-effects-failed-together.md) | Calls with many effects were accepted, and failed together |
| [2365](2365-a-starved-shard-failed-calls-early.md) | A starved shard failed calls early, and rivals were blamed for slow shards |
| [2400](2400-v40-was-refused.md) | Folders of format V40 were refused, and its log entries had other effects |
| [2401](2401-pruning-deleted-kept-content.md) | `backup --keep` deleted content of the backup that it kept |
| [2402](2402-two-backups-were-mixed.md) | A restore mixed two backups |
| [2403](2403-abandoned-sends-undid-later-writes.md) | Sends that `undelete` and `restore` had given up on undid later writes |
| [2404](2404-rules-ran-during-a-restore.md) | Lifecycle rules ran during a restore, which could then not be resumed |
| [2405](2405-scripts-differed-from-node.md) | Scripts' globals and modules differed from Node's |
| [2406](2406-times-in-the-order-of-decoding.md) | `preview` gave another frame of a clip that was copied from AVI |
| [2407](2407-a-crop-on-the-left.md) | What a stream crops on its left was shown |
| [2408](2408-rgb-clips-had-a-path-of-their-own.md) | An RGB clip's limited range was ignored |
| [2409](2409-small-mp3s-had-no-tag.md) | An MP3 below 64 kbit/s was late, and too long |
| [2410](2410-alpha-of-another-size.md) | A HEIC or AVIF whose alpha has another size was refused |
| [2411](2411-a-stray-byte-in-a-gif.md) | A GIF was refused for a stray byte after its last frame |
| [2412](2412-a-rate-was-forgotten.md) | A trigger's rate was forgotten whenever its queue was empty |
| [2413](2413-a-hanging-receiver-took-all-the-room.md) | A receiver that began to hang held up other servers' notices |
| [2414](2414-two-ways-to-write-a-number.md) | The two client libraries wrote equal values differently |
| [2415](2415-a-preset-put-during-its-deletion.md) | A preset that was put during its deletion left the old one served |
| [2416](2416-undelete-guessed.md) | `undelete` guessed when the version of that time was gone |
| [2417](2417-a-restore-gave-ids-out-again.md) | A restore gave the old ids to other versions |
| [2418](2418-margins-turned-a-jpeg-into-a-png.md) | Margins turned a JPEG into a PNG at imgproxy's URLs |
| [2419](2419-existing-on-a-running-trigger.md) | `existing` on a running trigger acted twice on every version |
| [2420](2420-a-job-took-an-undeleted-object.md) | A job took an object that was made after it, once that was undeleted |
| [2421](2421-a-restore-dropped-grants.md) | A restore dropped the grants of a function whose code it lacked |
| [2422](2422-a-damaged-manifest-stopped-backups.md) | A damaged manifest stopped every later backup |
| [2423](2423-no-delete-marker-on-full-disks.md) | On full disks, a delete in a bucket with versioning got 507 |
| [2424](2424-renditions-were-cut-short.md) | Under load, renditions got 200 and were cut short |
| [2440](2440-wide-pixels-were-missed-without-a-frame.md) | Wide pixels and crops were missed where no frame was decoded |
| [2441](2441-probe-counted-an-mp3s-delay.md) | `probe` counted an MP3's delay and padding |
| [2442](2442-a-sound-track-failed-every-segment.md) | A sound track failed every segment, or lost its end |
| [2443](2443-copied-stills-stalled-players.md) | Copied video with long frames stalled players |
| [2444](2444-sound-jumped-between-segments.md) | Sound was repeated or skipped between segments |
| [2445](2445-parts-of-media-that-were-dropped.md) | Rare primaries in HDR, and other parts that were dropped |
| [2446](2446-a-keyframe-read-the-frames-after-it.md) | A preview of a keyframe read the frames after it |
| [2470](2470-large-results-kill-a-node.md) | A burst of large results kills a node |
| [2471](2471-slow-uploads-fail-accepted-calls.md) | Slow uploads make accepted calls fail |
| [2472](2472-forks-swelled-a-node.md) | Forks took a node past its memory |
| [2473](2473-one-large-call-times-out.md) | One call within the limits times out on an idle cluster |
| [2474](2474-names-are-announced-one-by-one.md) | A call that writes 9,000 objects to an indexed bucket times out |
| [2490](2490-eased-tests-read-again.md) | Eased tests, read again |
| [2425](2425-a-deployment-asked-for-compilers-once.md) | A deployment looked for compilers only once |
| [2426](2426-an-edited-list-of-seeds.md) | An edited list of seeds voided the founding mark |
| [2427](2427-the-suite-needed-vips.md) | The suite needed a program that it did not install |
| [2428](2428-a-test-stopped-a-node-before-its-first-entry.md) | A test of revivals stopped a node before its first entry |
| [2500](2500-an-image-passed-for-a-power-cut.md) | An image of the data's file system passed for a power cut |
| [2501](2501-a-returning-disk-ended-a-drain.md) | A disk that came back ended its node's drain |
| [2502](2502-a-forgotten-node-was-drained.md) | A node that was down and forgotten counted as drained |
| [2503](2503-lost-code-without-a-revival.md) | Code that was lost without a revival could not be deployed again |
| [2504](2504-a-missing-key-seemed-newer.md) | A call that had found a key missing overwrote a confirmed write to it |
| [2505](2505-a-fork-ran-three-times.md) | A fork whose input kept changing ran three times, and timed out |
| [2506](2506-restored-grants-were-collected.md) | The grants of a restored function were collected after two hours |
| [2507](2507-a-new-member-erased-the-outside-counter.md) | A new member erased the counter that would catch its predecessor's image |
| [2508](2508-shared-work-kept-a-deleted-bucket.md) | Shared work kept a deleted bucket's id |
| [2509](2509-the-guard-of-moves-stopped-plain-deletes.md) | The guard against moves onto themselves stopped ordinary deletes |
| [2510](2510-a-signals-timeout-always-fired.md) | A script's `AbortSignal.timeout` always fired |
| [2511](2511-mc-moved-an-object-onto-itself.md) | `mc mv` deleted an object that it moved onto itself beside another |
| [2520](2520-a-state-restores-its-own-pages.md) | Damage that hid the same keys on every holder stopped their shard |
| [2521](2521-a-command-that-met-damage-stopped-its-shard.md) | A command that met a damaged value stopped its shard |
| [2522](2522-a-lone-log-lost-its-later-writes.md) | One flipped bit in a lone node's log cost all later writes |
| [2523](2523-one-bit-in-a-small-file-took-a-node.md) | One flipped bit in a small file took a whole node |
| [2524](2524-a-revival-gave-up-too-much-for-damage.md) | A revival gave up too much for a little damage |
| [2525](2525-a-file-on-a-lost-node-was-given-up-for-good.md) | A file that only a lost node had was given up for good |
| [2526](2526-the-last-waits-for-a-silent-disk.md) | A silent disk could still hold an upload, the collector and the map |
| [2527](2527-a-disk-that-saved-nothing-kept-its-replicas.md) | A disk that saved nothing kept its replicas |
| [2550](2550-a-revived-home-asks-every-shard.md) | A revived home ran lost invocations again |
| [2551](2551-a-commit-that-a-revival-cut-in-two.md) | A call in mid-commit succeeded without all its writes |
| [2552](2552-silence-passed-for-success.md) | A silent shard let a record pass for a success |
| [2553](2553-the-clock-orders-revivals-that-share-nothing.md) | A revival from a banned disk gave lower versions (partly mended) |
| [2554](2554-a-moved-object-lost-its-etag.md) | An object that moved to `recovered-ID` got a new version, time and ETag |
| [2555](2555-a-restored-key-was-ahead-of-its-epoch.md) | After a restore, a revival gave out lost versions again |
| [2556](2556-a-campaign-of-revivals.md) | A campaign of revivals, and banned nodes that stayed voters |
| [2557](2557-a-node-that-outlives-a-restore.md) | A node that outlives a restore stops shards that moved or split (open) |
| [2580](2580-calls-short-of-memory-were-accepted.md) | Calls that were short of memory were accepted, and timed out (partly mended) |
| [2581](2581-connections-within-the-limit-were-closed.md) | Connections within the limit were closed without a reply |
| [2610](2610-a-rule-for-moves-onto-themselves.md) | A move onto itself by an unknown tool deleted its objects |
| [2611](2611-a-reader-passed-a-round-that-had-listed.md) | A lock's listings were checked before its commit, and not with it |
| [2612](2612-a-lock-missed-a-renditions-listing.md) | A lock did not guard what a rendition had listed |
| [2613](2613-undelete-hid-an-old-object.md) | `undelete` hid an object whose old versions were all gone |
| [2614](2614-three-corners-of-s3.md) | Three corners of S3 |
| [2615](2615-a-variable-within-a-token.md) | A variable within a token was not noticed |
| [2616](2616-a-failed-revocation-revoked.md) | `certs --revoke` failed, and had revoked all the same |
| [2617](2617-more-of-scripts-differed-from-node.md) | More of scripts' globals and modules differed from Node's |
| [2618](2618-parts-of-media-are-honoured-or-named.md) | Parts of media were dropped without a word |
| [2619](2619-json-with-a-byte-order-mark.md) | JSON with a byte order mark was refused |
| [2620](2620-undelete-trusted-a-version-that-came-back.md) | `undelete` took a version that had come back for current all along |
| [2650](2650-the-simulator-could-not-see-slow-commits.md) | The simulator could not see slow commits |
| [2651](2651-one-deadline-for-a-call.md) | Each step of a call had its own timeout |
| [2652](2652-a-late-report-got-a-queueing-call-accepted.md) | A late report, or a lapsed turn, got a queueing call accepted |
| [2653](2653-two-calls-waited-for-each-others-turns.md) | Two calls waited for each other's turns |
| [2654](2654-recovery-compared-wall-clocks.md) | Recovery compared two machines' wall clocks |
| [2655](2655-what-the-campaigns-still-fail.md) | What the campaigns still fail (open) |
| [2656](2656-surges-dead-homes-and-moving-leads.md) | Surges, dead homes and moving leads (open) |
| [2680](2680-our-own-headers-were-passed-over.md) | A put ignored `X-Driftwood-If-Version` |
| [2681](2681-a-filter-as-an-attribute-selected-everything.md) | A lifecycle filter that was written as an attribute selected everything |
| [2682](2682-a-repeated-completion-had-no-checksum.md) | A repeated completion's reply had no checksum |
| [2683](2683-run-replaced-the-files-that-it-wrote.md) | `run` changed a file's owner and broke its hard links |
| [2684](2684-the-signer-dropped-a-map-of-options.md) | The signer for Node.js dropped options that were given as a `Map` |
| [2685](2685-frames-get-their-times-before-they-are-decoded.md) | Clips with times of decoding, or with missing times, gave wrong frames |
| [2686](2686-a-stream-copied-times-of-decoding.md) | `stream` copied times of decoding |
| [2687](2687-video-in-a-program-stream-was-taken-for-mp3.md) | H.264 in MPEG-PS was taken for MP3 |
| [2688](2688-late-sound-in-a-program-stream.md) | Sound that began late in an MPEG-PS was missed |
| [2689](2689-a-program-stream-lost-its-last-frames.md) | The stream of an MPEG-PS lost its last frames |
| [2690](2690-a-tiffs-fourth-band-was-taken-as-premultiplied.md) | A TIFF's unspecified fourth band was taken for premultiplied alpha |
| [2691](2691-a-scripts-map-of-options-was-dropped.md) | A script's options were dropped if they were a `Map` |
| [2710](2710-existing-on-a-widened-trigger.md) | A widened trigger took `existing`, and ignored it |
| [2711](2711-notices-went-by-wall-clocks.md) | Wrong clocks held notices back, or gave them up |
| [2712](2712-a-hanging-server-took-all-room-for-notices.md) | Many keys' posts to one hanging server took all the room |
| [2713](2713-one-unreadable-version-stopped-backups.md) | One unreadable version or module stopped every backup |
| [2714](2714-two-backups-pruned-each-other.md) | Two backups with `--keep` could prune each other |
| [2715](2715-a-second-restore-enabled-versioning.md) | A second restore enabled a suspended bucket's versioning |
| [2716](2716-two-undeletes-stopped-each-other.md) | Simultaneous undeletes stopped each other |
| [2717](2717-a-rollback-to-lost-code.md) | A rollback replaced a working version with lost code |
| [2718](2718-a-repeated-deployment-broke-the-way-back.md) | A repeated deployment broke the way back |
| [2719](2719-a-task-lacked-its-parents-look-up.md) | A task's rendition was not of the version that its parent looked up |
| [2730](2730-a-lock-missed-a-narrower-renditions-listing.md) | A lock did not guard what a rendition with narrower grants had listed |
| [2512](2512-a-job-acted-twice-after-a-revival.md) | A job acted twice after a revival |
| [2732](2732-a-spilled-heap-stayed-drawn.md) | A spilled heap stayed drawn, and its own tasks waited for it |
| [2740](2740-a-whole-mp4-with-a-late-track-was-refused.md) | A whole fragmented MP4 was refused if a track began late |
| [2800](2800-the-watchdog-mixed-two-cpu-clocks.md) | The watchdog mixed two CPU clocks |
| [2801](2801-a-lock-missed-a-change-that-was-undone.md) | A lock missed a change to a listing that was undone again |
| [2802](2802-cold-code-and-tasks-got-cpu-limit.md) | Cold code and tasks got `cpu_limit` on the JVM engine (partly mended) |
| [2803](2803-tasks-share-their-parents-heap.md) | A fork of many tasks with a large heap timed out |
| [2804](2804-an-early-run-is-counted.md) | A resend ran before its home had counted it |
| [2805](2805-accepted-calls-kept-each-other-from-memory.md) | Accepted calls kept each other from memory (partly mended) |
| [2830](2830-blind-writers-and-holders-starved-each-other.md) | Blind writers and holders of turns starved each other |
| [2831](2831-a-lost-holder-kept-its-key.md) | A lost holder kept its key for longer than a call lasts |
| [2832](2832-home-waited-twice-for-silence.md) | Home waited twice for an attempt's silence |
| [2833](2833-an-accepted-attempt-was-cancelled.md) | An accepted call's only attempt was cancelled |
| [2834](2834-a-listing-stopped-without-a-word.md) | A listing that met a silent shard stopped without a word |
| [2835](2835-a-pile-up-outlasted-the-cold.md) | A pile-up outlasted the cold, and slow calls with rivals were accepted in it |
| [2836](2836-campaigns-on-eight-cores-again.md) | Campaigns on eight cores still fail (open) |
| [2860](2860-a-trigger-acted-twice-after-a-revival.md) | A trigger acted twice after a revival |
| [2861](2861-a-late-revival-missed-receipts.md) | A late revival missed what calls had written |
| [2862](2862-banned-nodes-went-on-serving.md) | Two banned nodes went on serving beside the revived one |
| [2863](2863-a-full-backup-disk-was-blamed-on-the-cluster.md) | A backup blamed the cluster for its own full disk |
| [2864](2864-an-unreadable-counter-stopped-a-node.md) | An unreadable `NAME.counter` kept its node from starting |
| [2865](2865-a-revival-salvages-a-damaged-copy.md) | A revival gave up a newer copy for damage that an older one could mend (partly mended) |
| [2890](2890-a-lost-table-kept-its-state-closed.md) | A lost table kept its whole state closed |
| [2891](2891-a-row-that-all-had-lost-stopped-the-shard.md) | A row that all holders had lost stopped their shard |
| [2892](2892-a-power-cut-took-the-logs-parity.md) | A power cut took the parity of a lone node's log |
| [2893](2893-a-damaged-leader-sent-its-state-in-vain.md) | A damaged leader sent its state in vain, again and again |
| [2894](2894-room-to-settle-a-doubt.md) | A disk without a free byte could not settle a write in doubt |
| [2895](2895-why-a-receiver-does-not-count.md) | Why a holder that is being sent its state still does not count |
| [2896](2896-why-a-key-needs-a-lease.md) | Why a node that reaches few shards refuses keys |
| [2897](2897-a-revival-used-a-state-without-its-table.md) | A revival used a state that had lost a table |
| [2920](2920-more-moves-onto-themselves.md) | Two more moves onto themselves deleted their objects |
| [2921](2921-any-variable-in-a-written-secret.md) | A variable that touched a word still became the secret |
| [2922](2922-nine-hanging-receivers-filled-the-room.md) | Nine receivers that hung held up all other notices |
| [2961](2961-a-refused-trigger-ran.md) | A trigger that was refused ran all the same |
| [2962](2962-a-discarded-notice-was-still-posted.md) | A discarded notice was still posted |
| [2963](2963-a-renditions-listing-hid-a-lost-update.md) | A rendition's listing hid a lost update |
| [2964](2964-a-folders-page-hid-new-names.md) | A folder's page hid new names |
| [2965](2965-a-change-in-doubt-was-called-refused.md) | A change in doubt was called refused |
| [2966](2966-a-slow-job-did-not-begin.md) | A slow job did not begin |
| [2967](2967-older-failures-are-not-listed.md) | Failures from before an upgrade were not listed |
| [2968](2968-receipts-of-a-damaged-home-expire.md) | The receipts of a home that damage has stopped expire |
| [2980](2980-frames-before-the-first-keyframe-were-dropped.md) | Frames before the first keyframe were dropped |
| [2981](2981-intra-refresh-had-no-keyframe.md) | A piece with intra refresh had "no keyframe" |
| [2982](2982-a-stream-of-one-frame-had-no-pixels.md) | A transport stream of one frame had "no pixels" |
| [2983](2983-the-peak-of-a-jpeg-xl-was-ignored.md) | The peak of an HDR JPEG XL was ignored |
| [2984](2984-aac-in-a-transport-stream-had-no-rate.md) | AAC in a transport stream had no rate or channels |
| [2985](2985-the-pixels-of-an-avif-were-taken-for-square.md) | The pixels of an AVIF were taken for square |
| [2986](2986-a-derived-matrix-knew-three-gamuts.md) | A derived matrix knew only three gamuts |
| [2987](2987-version-2-refused-two-of-boto3s-urls.md) | Version 2 refused two of boto3's URLs |
| [2988](2988-a-restore-in-parts-was-refused.md) | Restoring the current version in parts was refused |
| [2923](2923-times-of-program-streams.md) | Program streams gave nearby frames, and cut ones too great a length |
| [2924](2924-s3fs-could-not-keep-a-files-mode.md) | s3fs could not keep a file's mode |
| [2925](2925-long-copies-and-old-urls-again.md) | Silent copies and URLs of Version 2 were tried again |
| [2969](2969-two-full-disks-elect-nobody.md) | Two full disks elect no leader |
| [2970](2970-a-test-removed-the-wrong-table.md) | A test removed the wrong table |
| [3000](3000-a-refused-send-used-up-a-turn.md) | A refused send used up a turn of its rate |
| [3002](3002-a-file-that-was-not-missed.md) | A test's missed file was not always missed |
| [3003](3003-a-busy-holder-ships-too.md) | A test took it that a holder never ships |
| [3004](3004-a-write-while-the-majority-was-away.md) | A test wrote once while its majority was away |
| [3030](3030-a-deposed-leaders-trial-stopped-its-node.md) | A deposed leader's trial stopped its node |
| [3031](3031-a-job-acted-again-on-a-rewritten-object.md) | A job acted again on an object that was rewritten after a revival |
| [3032](3032-a-gateway-accepted-what-its-node-would-have-refused.md) | A gateway accepted a call before its node could refuse it |
| [3033](3033-refused-sends-left-their-runs-counted.md) | Refused sends left their early runs counted |
| [3034](3034-calls-waited-for-memory-that-was-free.md) | Calls waited for memory that was free |
| [3035](3035-a-404-stopped-a-deployment.md) | A deletion that got 404 stopped a deployment |
| [3036](3036-harmless-deletes-reran-a-locked-program.md) | Harmless deletes made a locked program run again |
| [3060](3060-receipts-wait-for-their-home.md) | Receipts expired while damage had stopped their home |
| [3061](3061-a-full-disk-stands-last.md) | Two full disks elected no leader |
| [3062](3062-a-short-outage-cost-a-backup-sound-objects.md) | A short outage cost a backup sound objects |
| [3063](3063-a-banned-node-asked-too-few.md) | A banned node asked only its neighbours |
| [3064](3064-a-clock-that-was-ahead-misled-undelete.md) | A clock that was ahead misled `undelete` |
| [3240](3240-a-clock-that-was-seconds-wrong-misled-undelete.md) | A clock that was seconds wrong misled `undelete` |
| [3241](3241-a-delete-can-be-undone-for-a-day.md) | A move onto itself, or a mistaken delete, was final |
| [3065](3065-three-leads-that-changed-no-code.md) | Three leads that changed no code |
| [3066](3066-a-deleted-object-stops-a-salvage.md) | A deleted object stopped a salvage |
| [3090](3090-an-old-libheif-drops-an-alpha-of-another-size.md) | A HEIC's alpha of another size seemed wrong (no bug) |
| [3091](3091-written-secrets-are-told-by-likelihood.md) | A variable beside digits or odd signs became the secret |
| [3300](3300-a-mistyped-job-wrote-one-object.md) | A mistyped job wrote one object |
| [3301](3301-one-rule-for-secrets.md) | An unexpanded variable could still be a secret |
| [3302](3302-taken-notices-were-repeated.md) | Notices that were taken were repeated |
| [3303](3303-a-plus-in-a-copys-source.md) | A plus sign in a copy's source named another key |
| [3304](3304-headers-and-urls-that-tools-send.md) | Headers and URLs that tools send were refused |
| [3092](3092-the-first-whole-frames-of-intra-refresh.md) | The first whole frames of intra refresh were wrong or refused |
| [3093](3093-bigints-differed-from-nodes.md) | BigInts differed from Node's |
| [3094](3094-the-ends-of-mpeg-streams.md) | The ends of MPEG streams were mistimed |
| [3095](3095-matroska-made-up-times-of-leading-frames.md) | Frames from before a Matroska piece's start got the times of others |
| [3096](3096-split-sound-began-with-a-stump.md) | The sound of a split program stream was called corrupt |
| [3097](3097-a-touch-in-parts-blocked-rclones-delete.md) | After a touch in parts, rclone's delete got 400 (not mended) |
| [3098](3098-another-programs-clock-lengthened-a-clip.md) | Another program's clock lengthened a transport stream |
| [3120](3120-a-dead-deciding-shard-was-waited-for.md) | Callers waited for a deciding shard that was known to be down |
| [3121](3121-a-commit-at-a-dead-shard-kept-its-turns.md) | A commit that waited for a dead shard kept its turns |
| [3122](3122-shed-callers-went-ahead-without-a-turn.md) | Callers whose requests were shed went ahead without a turn |
| [3123](3123-a-second-send-jumped-the-queue.md) | A second send was accepted however long its keys' queues were |
| [3124](3124-two-checks-of-the-simulator-were-weak.md) | Two checks of the simulator were weaker than they looked |
| [3125](3125-what-still-fails-calls.md) | What still fails or delays calls (open) |
| [3150](3150-scrubbing-got-every-call-refused.md) | Scrubbing a slow disk got every call refused |
| [3151](3151-a-test-measured-other-tests-memory.md) | A test measured other tests' memory |
| [3152](3152-a-job-passed-over-a-commit-that-was-not-applied.md) | A job passed over a commit that was not applied yet |
| [3153](3153-a-staged-commit-escaped-versioning.md) | A staged commit escaped versioning |
| [3154](3154-a-put-named-bytes-that-had-rotted.md) | A put named bytes that had rotted |
| [3155](3155-a-forged-folder-in-a-bucket.md) | A forged continuation had a folder in a bucket |
| [3156](3156-a-trigger-did-not-list-a-success-that-lost-its-writes.md) | A trigger did not list a success that had lost its writes |
| [3157](3157-one-missed-roll-call-refused-a-revival.md) | One missed roll call refused a revival |
| [3158](3158-readers-wait-for-a-round-that-has-listed.md) | Readers wait for a round that has listed |
| [3159](3159-full-disks-can-leave-a-shard-without-a-leader.md) | Full disks can leave a shard without a leader (open) |
| [3170](3170-a-tests-addresses-could-be-a-labs.md) | A test's addresses could be a lab's |
| [3200](3200-a-listing-that-lagged-removed-a-backup.md) | A listing that lagged made `--keep` remove the new backup |
| [3201](3201-one-bad-file-voided-every-backup.md) | One bad file voided every backup |
| [3202](3202-a-restore-into-a-bucket-in-use.md) | One lost object needed a second cluster |
| [3203](3203-backups-gave-up-on-other-stores.md) | Backups gave up on stores that throttle, and sent trailers |
| [3320](3320-the-console-said-false-things.md) | The console and `status` said false things |
| [3321](3321-the-site-judged-uploads-by-name.md) | The example site judged uploads by name, and showed the wrong photo |
| [3341](3341-quick-tests-needed-codecs.md) | The quick tests needed codecs |
| [3342](3342-a-failure-dropped-its-output.md) | A failure dropped what it had printed |
| [3343](3343-drained-nodes-blocked-an-upgrade.md) | Drained nodes blocked the end of an upgrade |
| [3344](3344-the-guide-for-moving-in-failed.md) | The guide for moving in failed |
| [3280](3280-variants-differed-in-time.md) | The variants of a stream differed in time |
| [3281](3281-copied-segments-did-not-play-alone.md) | Copied segments did not play alone, or not as their source |
| [3282](3282-bandwidth-was-guessed.md) | `BANDWIDTH` was guessed |
| [3283](3283-an-early-pause-counted-twice.md) | An early pause counted twice in a program stream's length |

## Saved data: consensus, old disks and full disks

| | The bug |
|---|---|
| [3255](3255-a-valid-delete-always-deletes.md) | A guard against moves onto themselves refused valid deletes, and still lost objects |
| [3550](3550-what-an-outside-test-of-the-fixes-found.md) | Kept deletes can go too early, and other finds of an outside test |
| [137](137-certs-overwrote-the-key.md) | `certs` overwrote the only `ca.key` |
| [138](138-a-partial-revival-said-nothing-changed.md) | A revival that was partly done said that nothing had changed |
| [140](140-a-cut-tail-forgot-a-move.md) | A replica whose tail was cut forgot a finished move |
| [141](141-a-late-append-forgot-a-move.md) | A late copy of an append made a replica forget a move |
| [142](142-a-late-append-lowered-a-promise.md) | A late append lowered what a replica told its witnesses |
| [143](143-a-late-snapshot-lowered-a-promise.md) | A late snapshot could set a discarded replica's promise too low |
| [144](144-a-promotion-deadlocked.md) | A restarted newcomer deadlocked as it was promoted |
| [145](145-a-newcomer-with-a-later-term.md) | A newcomer that remembered a later term never joined |
| [146](146-a-change-of-members-never-ended.md) | A change of members whose newcomer took nothing never ended |
| [147](147-a-fork-went-unnoticed.md) | Replicas that had forked went unnoticed |
| [150](150-a-recent-copy-passed-without-a-reboot.md) | A recent copy of a disk passed on a machine that had not rebooted |
| [151](151-a-recent-copy-passed-across-a-reboot.md) | A recent copy of a disk passed across a reboot |
| [152](152-a-restart-erased-what-witnesses-knew.md) | A restart erased what the witnesses knew |
| [153](153-a-backup-of-a-cluster-of-one.md) | A backup from when the cluster had one node passed at any age |
| [154](154-a-whole-shard-waited-for-strangers.md) | After a power cut, a shard with all its replicas up waited for other nodes |
| [155](155-witnesses-that-returned-did-not-count.md) | Witnesses that had returned did not count |
| [156](156-trust-blocked-revive.md) | After `trust`, `revive` failed for ever |
| [157](157-revivals-reused-versions.md) | A revival used versions again, and a short log could force one |
| [158](158-what-cannot-be-told-apart.md) | Histories that cannot be told apart from their opposites |
| [170](170-an-election-on-a-full-disk-erased-the-vote.md) | An election on a full disk erased the vote |
| [171](171-a-candidate-on-a-full-disk-never-stood-again.md) | A candidate on a full disk never stood again, and other refused writes stopped the node |
| [172](172-no-space-was-taken-for-damage.md) | A disk without space was taken for a damaged one |
| [173](173-uploads-took-the-last-inode.md) | Uploads took the last inode |
| [174](174-a-stray-file-discarded-an-identity.md) | A stray file made a node discard its identity |
| [175](175-shards-were-given-to-a-node-without-room.md) | A lost node's shards were given to a node without room |
| [176](176-a-full-holder-served-no-reads.md) | One full disk and one stopped node failed every read |
| [177](177-a-read-at-a-stalled-disk-had-no-deadline.md) | A read at a stalled disk had no deadline |
| [178](178-a-block-damaged-everywhere-blocked-repair.md) | A block that was damaged everywhere blocked its shard's repair |
| [179](179-damage-in-one-chunk-was-never-mended.md) | Damage in different blocks of one chunk was never mended |
| [180](180-deletes-of-absent-keys-used-up-the-reserve.md) | Deletes of absent keys used up the reserve |
| [181](181-cold-downloads-were-broken-off.md) | Short downloads from slow disks got 200 and were broken off |
| [345](345-a-replaced-voter-deleted-the-last-sound-copy.md) | A replaced voter returned with the last sound copy of a block, and deleted it |
| [346](346-a-revival-was-taken-for-a-fork.md) | A revival was taken for a fork, and stopped the last copy's node |
| [347](347-a-configuration-was-missed-while-it-was-put-back.md) | A node could stop for a configuration that was just being put back |
| [380](380-a-returning-voter-did-not-wait-to-be-asked.md) | A returning voter deleted the last sound block before it was asked for it |
| [381](381-a-backup-of-a-cluster-of-one-with-its-old-settings.md) | A backup of a cluster of one was not caught if its settings were restored too |
| [382](382-a-sole-voter-showed-an-unwitnessed-write.md) | A sole voter acted on an entry before it was witnessed |
| [383](383-a-file-with-a-lost-block-is-not-mended.md) | A file that has lost a block for good is not mended elsewhere |
| [384](384-a-revived-shard-loses-its-fence.md) | A revived shard can take a write to a deleted bucket |
| [385](385-a-reply-escapes-the-budget-for-clients.md) | A reply could escape the budget for clients |
| [386](386-a-replica-that-lacks-entries-speaks-as-a-sound-peer.md) | A replica that lacked entries spoke as a sound peer |
| [387](387-a-read-only-disk-stops-its-node.md) | A read-only disk stops its node |
| [400](400-a-restored-witness-cleared-a-restored-node.md) | A witness that was restored too cleared a restored node |
| [401](401-a-resumed-machine-counted-past-the-evidence.md) | A machine that was resumed from a snapshot could count past the evidence |
| [402](402-two-restored-holders-need-a-revival.md) | A shard needs a revival after two of its holders are restored |
| [403](403-a-boot-record-outlives-its-disk.md) | A boot record outlives its disk |
| [404](404-a-copied-voter-still-confirmed-reads.md) | A voter still confirmed reads after a copy of its disk had been started |
| [415](415-a-newcomer-overwrote-the-last-sound-block.md) | A newcomer overwrote the last sound copy of a block |
| [416](416-a-disk-without-a-free-byte-elected-no-leader-that-served.md) | A disk without a free byte elected no leader that could serve |
| [417](417-opening-a-file-at-a-stalled-disk-had-no-deadline.md) | Opening a file at a stalled disk had no deadline |
| [418](418-a-retired-member-lost-its-files.md) | A retired member's tables were kept, and its files deleted |
| [520](520-a-revival-put-an-object-into-the-next-bucket.md) | A revival put a deleted bucket's object into the next bucket of that name |
| [521](521-a-revived-replica-confirmed-a-stale-read.md) | A revived replica confirmed a stale read |
| [522](522-a-leader-refused-writes-by-old-news-of-disks.md) | A leader refused writes by old news of its followers' disks |
| [560](560-a-copied-voter-read-on-with-a-peer-that-heard-nothing.md) | A voter whose disk ran elsewhere confirmed reads with a peer that had heard nothing |
| [600](600-a-lost-block-set-off-repairs-without-end.md) | A lost block set off repairs without end, and kept its shard at two replicas |
| [620](620-a-revival-destroyed-the-objects-of-a-lost-bucket.md) | A revival destroyed the objects of a bucket whose creation was lost |
| [700](700-two-revivals-shared-an-era.md) | Two revivals of one group shared an era. Its fix is superseded by [1546](1546-one-procedure-for-a-revival.md) |
| [701](701-a-deleted-object-showed-after-two-revivals.md) | After two revivals, a deleted object showed in the next bucket of that name |
| [702](702-a-shard-whose-holders-had-all-retired-was-lost.md) | A shard whose holders had all retired could not be revived |
| [780](780-a-voter-that-came-back-refused-to-vote.md) | A voter that had left and come back refused to vote after a restart |
| [781](781-a-lost-newcomer-stopped-its-shard-for-good.md) | A newcomer that was lost during its promotion stopped its shard for good |
| [782](782-a-dead-newcomer-stopped-a-small-clusters-uploads.md) | A dead newcomer stopped the uploads of a cluster of one or two |
| [783](783-a-former-voter-kept-rebooted-nodes-waiting.md) | A former voter that was asked back kept rebooted nodes waiting for ever |
| [900](900-function-versions-were-not-exact-in-javascript.md) | After a revival, functions' versions were not exact in JavaScript |
| [901](901-a-full-set-of-notes-hid-saved-objects.md) | A full set of deletion notes hid saved objects |
| [902](902-a-revival-passed-over-newer-copies.md) | A revival from retired copies passed over newer ones |
| [940](940-a-former-sole-voter-led-an-empty-shard.md) | A former sole voter that was asked back led an empty shard |
| [941](941-an-emptied-replica-waited-for-a-state-that-nobody-had.md) | An emptied replica waited for a state that nobody could send |
| [942](942-a-shard-that-stopped-in-a-move-could-not-be-revived.md) | A shard that stopped in the middle of a move could not be revived |
| [943](943-a-stall-put-off-the-collection-of-garbage.md) | A stall put off the collection of garbage for fifty times as long |
| [944](944-a-short-segment-closed-its-replica-again-and-again.md) | A segment that was shorter than its name closed its replica again and again |
| [945](945-a-replica-could-hang-as-it-closed.md) | A replica could hang as it closed, and its node then stopped itself |
| [630](630-a-node-waited-for-witnesses-that-were-given-up.md) | A node waited for witnesses that an operator had given up |
| [631](631-a-revived-replica-could-be-deleted.md) | A revived replica could be deleted at the word of those that it had outlived |
| [632](632-two-more-hangs-of-a-closing-replica.md) | Two more ways for a replica to hang as it closed |
| [634](634-half-received-states-filled-a-disk-for-good.md) | Half-received states filled a disk for good |
| [675](675-a-replica-was-sent-snapshots-for-ever.md) | A replica of a large shard was sent snapshots for ever |
| [676](676-settled-while-a-voter-was-of-no-use.md) | The status said "settled" while a voter was of no use |
| [685](685-a-moved-node-was-never-reached-as-a-witness.md) | A node at a new address was never reached as a witness |
| [688](688-a-later-map-founded-shards-empty.md) | After a restore, a later map had shards founded empty (partly mended) |
| [1030](1030-a-revival-chose-its-survivor-by-name.md) | A revival chose its survivor by name |
| [1031](1031-a-failed-seal-could-delete-the-next-ones-chunks.md) | A failed seal could delete the next one's chunks |
| [1032](1032-a-drain-counted-the-voters-of-one-shard.md) | A drain counted the voters of one shard |
| [1033](1033-settled-while-a-compute-node-held-replicas.md) | The status said "settled" while a compute node held replicas |
| [1034](1034-a-former-storage-node-waited-for-old-witnesses.md) | A former storage node waited for its old witnesses |
| [1060](1060-revive-cleared-a-restored-disk.md) | `revive` cleared a restored disk, and said that it had revived nothing |
| [1061](1061-a-moved-node-whose-address-was-taken.md) | A moved node was never reached if another had taken its address |
| [1100](1100-a-revival-took-a-neighbour-for-a-child.md) | A revival took a shard's neighbour for its child |
| [1125](1125-reviving-one-shard-cleared-an-old-copy-of-another.md) | Reviving one shard cleared an old copy of another |
| [1126](1126-a-log-that-failed-during-a-long-append-hung.md) | A log that failed during a long append hung |
| [1127](1127-a-nearly-full-disk-took-no-small-state.md) | A nearly full disk took no small state |
| [1140](1140-a-revived-node-waits-after-a-restart.md) | A revived node waits after a restart, and `trust` does not end that |
| [692](692-a-revival-took-a-neighbour-for-a-child.md) | A revival took a neighbour for a child, and stranded half a shard |
| [1200](1200-a-revival-kept-only-one-half-of-a-split.md) | A revival kept the newest writes of only one half of a split |
| [1201](1201-revive-succeeded-and-left-a-group-down.md) | `revive` succeeded and left a group down |
| [1202](1202-trust-did-not-help-a-sole-survivor.md) | `trust` did not help a revived node that had restarted alone |
| [1203](1203-a-restore-undid-a-split.md) | After a restore, a shard that was split off later stayed down (mended for splits, open for moves) |
| [1204](1204-a-survivor-that-had-missed-a-move-was-not-revived.md) | A survivor that had missed a move was not revived, and a restored one used versions twice |
| [1205](1205-a-shard-was-revived-empty-beside-a-former-holder.md) | A shard was revived empty, and a former holder then deleted its last copy |
| [1206](1206-a-child-was-revived-empty.md) | A child was revived empty, on the node that had its keys |
| [1261](1261-a-witness-was-called-at-a-newcomer.md) | Calls to a moved witness reached the newcomer at its old address |
| [1262](1262-a-kill-hid-that-a-node-had-been-a-compute-node.md) | A kill hid that a node had been a compute node |
| [1264](1264-a-shard-without-a-leader-was-not-an-outage.md) | A shard without a leader did not count as an outage |
| [1265](1265-the-status-gave-no-reason.md) | The status was "not settled" and gave no reason |
| [1266](1266-an-empty-disk-cleared-a-restored-folder.md) | An empty disk at its peer cleared a restored folder |
| [1340](1340-a-compute-node-kept-its-old-replicas-and-waited.md) | A compute node that had kept its old replicas waited for ever |
| [1350](1350-a-child-was-revived-empty-after-its-parent-had-moved.md) | A child was revived empty, because its parent carried on elsewhere |
| [1370](1370-a-revival-passed-over-a-former-holder.md) | A revival passed over a former holder that had more. Its fix is superseded by [1546](1546-one-procedure-for-a-revival.md) |
| [1371](1371-a-parent-overwrote-the-last-copy-of-its-child.md) | A parent overwrote the last copy of its child (mended if the sleeper has the map). Its fix is superseded by [1546](1546-one-procedure-for-a-revival.md) |
| [1400](1400-damage-to-cold-rows-went-unnoticed.md) | Damage to rows that nobody reads goes unnoticed (open) |

## Continuations, files and the sandbox

| | The bug |
|---|---|
| [190](190-a-spill-swapped-two-views.md) | A spill gave one view the bytes of another |
| [191](191-an-upload-could-hide-edits.md) | A crafted upload could hide a function's edits to a view |
| [192](192-an-empty-write-was-restored-elsewhere.md) | An empty write from inside a view was restored at another effect |
| [193](193-forks-repeated-random-numbers.md) | Every fork of an invocation gave its tasks the same random numbers |
| [194](194-forks-deadlocked-on-memory.md) | Forks that each fit in memory deadlocked |
| [195](195-a-move-turned-a-success-into-a-trap.md) | A move turned a success into a trap |
| [196](196-stacks-and-histories-were-in-no-budget.md) | Call stacks and histories were in no budget |
| [205](205-one-entry-killed-every-replica.md) | One log entry killed every replica, at every restart |
| [206](206-updates-were-lost-behind-locks.md) | Updates were lost behind a lock, and inside a file that was changed in place |
| [207](207-a-program-emptied-a-file-that-it-never-wrote.md) | A program that never wrote emptied what another client had saved |
| [208](208-writes-after-a-rename-were-dropped.md) | Writes after a rename were dropped |
| [209](209-a-closed-file-was-lost.md) | A file whose close had succeeded was lost |
| [210](210-a-failed-invocation-kept-its-lock.md) | A failed invocation left a SQLite database locked for ever |
| [211](211-a-listing-cut-keys-at-a-nul.md) | A listing cut keys at a NUL, and so named other objects |
| [212](212-large-integer-arguments-were-rounded.md) | Large integer arguments were rounded |
| [235](235-an-invalid-module-left-its-sandbox.md) | An invalid module left the native sandbox |
| [236](236-a-guest-overflowed-the-stack-in-the-nodes-code.md) | A function made the stack overflow inside the node's own code |
| [237](237-a-small-module-kept-the-compiler-busy.md) | A small module could keep the compiler busy for an hour |
| [238](238-the-engines-gave-different-nans.md) | The engines gave different NaNs, so a replay could fail half way |
| [239](239-a-branch-to-the-functions-label.md) | The JVM engine miscompiled a branch to a function's own label, and refused some valid modules |
| [240](240-large-modules-exhausted-the-heap.md) | Large modules exhausted the heap, when deployed and when called |
| [310](310-a-lock-was-deleted-after-its-failure.md) | A failed invocation's folders were deleted after its failure, which did not list that |
| [311](311-a-stale-look-under-a-lock-lost-an-update.md) | A look at an older version under a lock still lost an update |
| [312](312-another-locks-release-saved-half-a-transaction.md) | Releasing one lock saved half a transaction that was under another |
| [356](356-a-newer-clang-dropped-the-canonical-nan.md) | A newer clang dropped the step that makes a NaN canonical |
| [358](358-large-frames-nest-deeper-on-one-engine.md) | Very large frames nest deeper on one engine than on the other |
| [430](430-sqlite-stayed-locked-after-its-commit.md) | SQLite stayed locked for ever if its invocation failed just after a commit |
| [431](431-half-of-a-new-file-was-saved.md) | Half of a file that was created with `O_EXCL` was saved |
| [432](432-two-programs-unlinked-one-file.md) | Two programs both unlinked one file |
| [433](433-valid-scripts-failed-on-the-jvm-engine.md) | Valid scripts failed with `cpu_limit` on the JVM engine |
| [530](530-a-journal-that-was-left-spoilt-a-rollback.md) | A journal that a failure had left spoilt the next rollback |
| [531](531-an-output-folder-made-a-program-fail.md) | A program with an output folder or a temporary file failed if its input was overwritten |
| [611](611-sqlite-could-not-write-under-a-scoped-key.md) | SQLite could not write under a key that reached only its bucket |
| [740](740-a-removed-folders-descriptor-grew-without-bound.md) | The descriptor of a removed folder grew without bound |
| [741](741-element-segments-filled-the-heap.md) | Element segments took the JVM engine's heap outside every budget |
| [742](742-classes-of-repetitive-code-were-in-no-budget.md) | The classes of repetitive code were in no budget |
| [743](743-a-small-function-made-the-jit-take-a-gigabyte.md) | A small function made the JIT take a gigabyte |
| [960](960-one-name-stood-for-two-kinds-of-native-code.md) | One name stood for two kinds of native code |
| [961](961-declarations-took-the-heap-before-they-were-paid-for.md) | Declarations took the heap before they were paid for |
| [962](962-a-call-that-was-too-large-blamed-an-object.md) | A call that was too large for its node blamed an object |
| [963](963-a-warning-of-the-jvm-was-given-as-a-reason.md) | A warning of the JVM was given as the reason for the slower engine |
| [964](964-the-limit-on-the-jit-left-scripts-uncompiled.md) | The limit on the JIT left scripts uncompiled |
| [654](654-declarations-were-parsed-before-they-were-paid-for.md) | Declarations were still parsed before they were paid for |
| [658](658-reads-of-tasks-and-of-the-sdk-lost-updates.md) | What a task or the SDK had read was unknown to the checks against lost updates |
| [659](659-a-failures-last-write-kept-a-database-locked.md) | A failure whose last write shared its commit kept a database locked |
| [660](660-a-journal-that-stays-failed-sqlite.md) | A journal that stays made SQLite fail between two transactions |
| [661](661-text-that-tasks-printed-was-garbled.md) | Text that tasks printed was garbled |
| [662](662-a-file-took-the-name-of-a-folder.md) | A file took the name of a folder |
| [665](665-a-new-database-stays-locked.md) | A failure in a new database's first transaction can leave it locked (mended in entry 1223) |
| [1020](1020-the-sdk-could-not-create-objects-from-the-version-it-opened.md) | The SDK could not create objects from the version that it had opened |
| [1021](1021-an-object-beside-a-folder-could-not-be-replaced.md) | An object beside a folder of its name could not be replaced by a rename |
| [1045](1045-a-locked-out-reader-failed-the-holder.md) | A reader that was locked out of a new database failed the lock's holder |
| [1120](1120-what-tasks-read-again-did-not-count.md) | What tasks read again did not count |
| [1121](1121-a-conditional-write-failed-the-run-instead-of-returning-false.md) | A conditional write failed the run instead of returning false |
| [1135](1135-a-refusal-hid-an-outdated-read-of-another-object.md) | A refusal hid an outdated read of another object |
| [1222](1222-a-file-and-a-folder-raced-for-one-name.md) | A file and a folder raced for one name, and both got it |
| [1223](1223-a-new-database-is-known-by-its-program.md) | A new database stayed locked after a failure |
| [1224](1224-two-remainders-of-refused-writes.md) | Two remainders of refused writes had no test (open) |
| [1332](1332-a-program-conflicted-with-its-own-exclusive-file.md) | A program conflicted with a file that it had created itself |

## Buckets, the gateway and the clients

| | The bug |
|---|---|
| [133](133-a-resend-was-another-request.md) | A client called a resend "refused" although it had run |
| [134](134-two-ids-became-one.md) | The Java client turned two ids into one |
| [135](135-the-command-line-mangled-names.md) | Without a UTF-8 locale the command line mangled names |
| [136](136-commands-succeeded-without-their-bytes.md) | `put` saved nothing of some files, and output that was lost counted as success |
| [220](220-a-write-left-in-a-deleted-bucket.md) | A confirmed write was left in a deleted bucket |
| [221](221-a-deleted-policy-came-back.md) | A deleted policy came back |
| [222](222-a-refused-deletion-erased-settings.md) | A refused deletion erased a bucket's settings |
| [223](223-a-repeated-creation-was-not-published.md) | A repeated CreateBucket succeeded without being published |
| [224](224-a-multipart-upload-ended-twice.md) | A multipart upload could end twice |
| [225](225-one-clock-swept-every-upload.md) | One node's clock swept every multipart upload |
| [226](226-last-modified-went-backwards.md) | Last-Modified went backwards |
| [250](250-repeated-signed-headers-killed-a-node.md) | Repeated names in SignedHeaders killed a node |
| [251](251-silent-heads-filled-the-heap.md) | Strangers' silent requests filled the heap |
| [252](252-a-node-outlived-its-heap.md) | A node that had run out of memory stayed alive and silent |
| [253](253-unread-replies-filled-the-heap.md) | Listings and records that were never read killed a node |
| [254](254-listings-carried-all-metadata.md) | Four listings of objects with much metadata killed a node |
| [255](255-one-form-shut-out-the-owner.md) | One upload form or one presigned URL shut out the owner |
| [256](256-small-wrong-answers-of-the-gateway.md) | Small wrong answers of the gateway |
| [257](257-the-least-memory-did-not-start.md) | A node with the least memory did not start |
| [320](320-a-revival-let-a-write-into-a-deleted-bucket.md) | After a revival, a confirmed write could be left in a deleted bucket |
| [321](321-an-idle-delete-skipped-the-fence.md) | On full disks, a delete in a deleted bucket got 204 |
| [322](322-downloads-that-kept-up-were-cut.md) | Downloads that kept up were cut |
| [323](323-refusals-for-memory-lacked-their-id.md) | Replies for want of memory lacked the id, or the time to retry |
| [324](324-the-node-client-rounded-raw-numbers.md) | The Node.js client rounded integers that were given as raw JSON |
| [325](325-the-least-memory-prepared-no-function.md) | A node with the least memory could prepare no function |
| [449](449-listings-of-a-large-catalog-killed-a-node.md) | Listings of a large catalog killed a node |
| [542](542-a-small-policy-killed-a-node.md) | A small bucket policy killed a node |
| [543](543-a-completion-kept-text-in-no-budget.md) | A multipart completion kept its text in no budget |
| [590](590-a-forms-key-killed-a-node.md) | A form that repeats its file's name killed a node |
| [591](591-a-triggers-arguments-killed-a-node.md) | A trigger that repeats its placeholder killed a node |
| [592](592-a-writer-could-guess-at-a-completed-upload.md) | A key that may only write could test guesses at another's completed upload |
| [593](593-waiting-requests-kept-what-they-had-parsed.md) | Waiting requests kept what they had parsed in no budget |
| [594](594-strangers-kept-parsed-headers.md) | Strangers kept parsed headers in no budget |
| [800](800-key-updates-filled-the-heap.md) | One stranger's TLS key updates filled the heap |
| [801](801-unfinished-tls-handshakes-were-in-no-budget.md) | Unfinished TLS handshakes were in no budget |
| [802](802-a-timer-kept-strangers-closed-connections.md) | A timer kept strangers' closed connections in memory |
| [803](803-evictions-lent-out-memory-that-was-still-held.md) | Evictions lent out memory that was still held |
| [804](804-batch-deletes-killed-a-node.md) | Batches of deletes killed a node |
| [805](805-a-form-that-was-not-utf-8-overwrote-another-object.md) | A form that was not UTF-8 overwrote another object |
| [806](806-strangers-who-kept-asking-shut-out-the-owner.md) | Strangers who kept asking shut out the owner |
| [860](860-writes-to-a-dead-shard-took-all-buffers.md) | Writes to a shard that was down took every buffer |
| [861](861-escaped-file-names-became-one-key.md) | Escaped file names in forms became one key |
| [862](862-half-a-surrogate-pair-became-a-question-mark.md) | Half of a surrogate pair became a question mark |
| [863](863-a-few-long-hellos-closed-honest-handshakes.md) | A few long hellos closed honest TLS handshakes |
| [864](864-a-local-run-made-two-files-one-object.md) | A local run made two files one object |
| [995](995-a-contested-change-was-left-in-doubt.md) | A contested change of the catalog was left in doubt |
| [633](633-what-a-revival-had-lost-came-back-after-its-removal.md) | A trigger or a key that a revival had lost came back after its removal |
| [652](652-a-name-with-the-replacement-character-was-refused.md) | A name that really had U+FFFD in it was refused |
| [653](653-replies-about-odd-keys-were-not-xml.md) | Replies about keys that XML forbids could not be parsed |
| [655](655-changes-that-had-lost-slowed-the-winner.md) | Changes of the catalog that had lost slowed the winner down |
| [664](664-resent-completions-slowed-each-other.md) | Resent completions of an upload slowed each other down (partly mended) |
| [686](686-an-ended-key-kept-its-triggers.md) | A key that a new secret had ended kept its triggers |
| [687](687-a-cut-off-node-used-deleted-cors-rules.md) | A node that was cut off used CORS rules that had been deleted |
| [689](689-a-node-that-outlived-a-restore-accepted-revoked-keys.md) | A node that outlived a restore accepted keys that were revoked later |
| [1035](1035-a-missing-revocation-list-was-made-anew.md) | A missing list of revocations was made anew, and empty |
| [1036](1036-a-revoked-intermediate-still-counted.md) | A revoked intermediate certificate still counted |
| [1047](1047-uploads-starve-on-a-thin-link.md) | Uploads that share a thin link starve one another (open) |
| [1048](1048-a-copy-reported-another-time.md) | A copy reported another time than its object had |
| [1049](1049-resent-copies-slowed-each-other.md) | Resent copies slowed each other down (partly mended) |
| [1050](1050-urls-with-dot-segments-got-403.md) | A rendition's URL got 403 if its key had a dot segment |
| [1070](1070-resent-completions-got-their-errors-in-turn.md) | Resent completions of an upload got their errors in turn |
| [1090](1090-a-lease-from-mirrors-did-not-notice-a-restore.md) | A lease from mirrors did not notice a restore |
| [1101](1101-an-authority-without-its-serials-made-an-empty-list.md) | An authority without its serials made an empty list of revocations. Its fix is superseded by [1574](1574-one-list-of-issued-certificates.md) |
| [1110](1110-resent-copies-got-their-errors-in-turn.md) | Resent copies got their errors in turn |
| [691](691-a-download-asked-silent-holders-twice.md) | A download asked its silent holders twice |
| [1240](1240-a-copy-onto-itself-undid-writes.md) | A copy onto itself undid confirmed writes |
| [1243](1243-listings-repeated-what-xml-cannot-hold.md) | Listings repeated parameters that XML cannot hold |
| [1244](1244-a-crash-left-an-authority-unusable.md) | A crash in `driftwood certs` left a folder that it refused |
| [1245](1245-long-copies-outlasted-their-clients.md) | Long copies and completions outlasted their clients (mended for the AWS SDKs) |
| [1246](1246-a-move-onto-itself-deleted-the-object.md) | A move to where an object already was deleted it |
| [1248](1248-revoked-certificates-stayed-valid.md) | `certs --revoke` reported certificates as revoked that were not. Its fix is superseded by [1574](1574-one-list-of-issued-certificates.md) |
| [1260](1260-a-download-waited-too-long-for-silent-holders.md) | A download waited too long for silent holders |
| [1300](1300-an-append-kept-a-stale-digest.md) | After an append, s3cmd and rclone believed a stale digest |
| [1301](1301-an-upload-was-sent-again-for-ever.md) | A slow upload was sent again for ever |
| [1302](1302-each-step-of-a-write-had-its-own-time.md) | A put or a copy got its error after 14 s |
| [1362](1362-a-completion-drew-a-deadline-for-each-step.md) | A completion had a new deadline for each step (partly mended) |
| [1364](1364-a-new-member-closes-its-clients-connections.md) | A node that becomes a new member closes its clients' connections (open) |
| [1390](1390-a-revocation-of-several-nodes-stopped-at-the-first.md) | A revocation of several nodes stopped at the first |

## Invocations, triggers and admission

| | The bug |
|---|---|
| [290](290-a-late-command-ran-an-id-again.md) | A command that arrived after its id's record had expired ran the call again |
| [291](291-a-closed-connection-delivered-its-requests-much-later.md) | A closed connection delivered its requests much later |
| [292](292-a-call-began-to-write-with-too-little-time-left.md) | After an outage, a call began to write with too little time left |
| [293](293-retries-after-an-outage-made-other-calls-late.md) | Retries after an outage made other calls late |
| [294](294-a-node-took-11-s-to-notice-a-silent-shard.md) | A node took 11 s to notice a silent shard, and stranded calls between two writes |
| [295](295-a-silent-home-failed-what-had-written.md) | A silent home failed invocations that had written |
| [296](296-the-test-of-an-idle-cluster-counted-expiry.md) | The test of an idle cluster took the expiry of records for waiting |
| [297](297-two-slow-disks-keep-invocations-pending.md) | Two slow disks kept accepted invocations pending (partly mended) |
| [298](298-a-resend-was-refused-without-the-catalog.md) | A healthy home's outcome was refused while the catalog was out of reach |
| [330](330-a-failure-listed-eight-writes.md) | A trigger's failure listed only eight writes |
| [331](331-a-triggered-invocation-ran-for-minutes.md) | A triggered invocation could run for four minutes |
| [332](332-a-trigger-stopped-at-128-waiting-events.md) | A trigger stopped once 128 events waited |
| [333](333-triggers-multiplied.md) | Triggers that write under one another's prefix multiplied |
| [334](334-a-burst-of-long-calls-all-timed-out.md) | A burst of long calls of a cheap function all timed out |
| [335](335-deep-stacks-starved-one-another.md) | A flood of calls with deep stacks made no progress |
| [336](336-a-flood-of-many-writes-all-timed-out.md) | A flood of a function with many writes all timed out |
| [337](337-arca-undercounted-pull.md) | `bench placement --rows arca` printed a wrong ratio |
| [338](338-an-early-run-is-not-counted.md) | A run that kills its node before it is accepted is not counted |
| [475](475-a-resend-at-the-end-of-a-short-retention-ran-again.md) | A resend at the end of a short retention ran again |
| [476](476-a-revived-home-runs-a-lost-invocation-again.md) | A revived home runs a lost invocation again (open) |
| [477](477-an-invocation-lost-the-time-that-an-outage-had-given-it.md) | An invocation lost the time that an outage had given it |
| [478](478-a-half-done-invocation-queued-behind-new-work.md) | A half-done invocation queued behind new work |
| [479](479-five-power-cuts-failed-an-invocation.md) | Five power cuts failed an invocation |
| [480](480-sixteen-half-done-invocations-stopped-a-trigger.md) | Sixteen half-done invocations stopped a trigger |
| [481](481-calls-that-were-held-back-were-accepted.md) | Calls that were held back were accepted, and timed out |
| [550](550-a-function-that-rebooted-machines-was-retried-for-ever.md) | A function that rebooted its machines was retried for ever |
| [551](551-a-late-purge-let-two-invocations-of-an-object-overlap.md) | A late purge let two invocations of an object overlap |
| [552](552-a-burst-of-async-calls-was-accepted.md) | A burst of async calls was accepted, and timed out |
| [553](553-a-burst-of-many-writes-was-accepted.md) | A burst of unexpectedly many writes was accepted, and timed out |
| [554](554-calls-that-would-soon-have-started-were-refused.md) | Calls that would soon have started were refused |
| [760](760-triggers-filled-a-segment-of-the-catalog.md) | A key's triggers could fill a segment of the catalog |
| [761](761-a-resumed-invocation-was-charged-for-its-homes-election.md) | A resumed invocation was charged for its home's election |
| [762](762-the-end-of-an-outage-throttled-a-warm-node.md) | The end of an outage throttled a warm node |
| [763](763-a-failed-condition-counted-as-a-write.md) | A write whose condition had failed counted as a write |
| [764](764-signing-a-url-rounded-its-numbers.md) | Signing a URL rounded its numbers |
| [765](765-a-long-outage-outlasts-what-an-invocation-read.md) | A long outage outlasted the versions that a suspended invocation read (mostly mended) |
| [840](840-a-splits-half-did-not-inherit-its-parents-time.md) | A split's half did not inherit its parent's time |
| [841](841-staggered-restarts-charged-an-invocation-for-a-shards-outage.md) | Staggered restarts charged an invocation for a shard's outage |
| [842](842-a-gateways-slow-clock-failed-new-calls-after-a-restart.md) | A gateway's slow clock failed new calls after a restart |
| [843](843-a-revival-could-leave-two-triggers-of-one-name.md) | A revival could leave two triggers of one name |
| [844](844-one-call-with-many-writes-got-cheap-calls-refused.md) | One call with many writes got its function's cheap calls refused |
| [880](880-thirty-long-writers-all-timed-out.md) | Thirty calls of 200 writes were all accepted, and all timed out half done |
| [990](990-an-outage-could-stop-collection-for-ever.md) | An outage, or what looked like one, could stop collection for ever |
| [1046](1046-a-changed-prefix-lost-events.md) | Changing a trigger's prefix during a cut lost events. Its fix is superseded by [1571](1571-triggers-without-clocks-or-a-cap.md) |
| [1220](1220-one-wrong-clock-lost-a-triggers-events.md) | One wrong clock lost a trigger's events (mostly mended). Its fix is superseded by [1571](1571-triggers-without-clocks-or-a-cap.md) |
| [1221](1221-former-prefixes-were-dropped-silently.md) | A trigger's former prefixes were dropped silently. Its fix is superseded by [1571](1571-triggers-without-clocks-or-a-cap.md) |
| [1310](1310-corrected-clocks-lost-a-triggers-events.md) | Clocks that were corrected during a cut lost a trigger's events. Its fix is superseded by [1571](1571-triggers-without-clocks-or-a-cap.md) |
| [1360](1360-a-retry-missed-half-of-a-split-shard.md) | Retrying a trigger's failures missed the half of a shard that split meanwhile |
| [1361](1361-the-largest-ending-did-not-fit-beside-its-request.md) | The largest ending did not fit in one command with its request |
| [1363](1363-successors-outlast-the-hold-on-versions.md) | Many successors could outlast the hold on replaced versions (open, and not seen on real nodes) |

## Slow disks, slow nodes and restarts

| | The bug |
|---|---|
| [505](505-a-leader-with-a-slow-disk-held-up-its-shards.md) | A leader with a slow disk held up shards that had a quick majority |
| [506](506-a-slow-commit-was-never-confirmed.md) | A commit that took over 2.5 s was never confirmed |
| [507](507-a-slow-shard-earned-new-time.md) | A shard that was only slow earned its invocations new time |
| [508](508-one-slow-shard-held-back-a-whole-function.md) | One slow shard held back all calls of a function |
| [509](509-cold-nodes-end-invocations-late.md) | Outcomes were late after many nodes restarted into load (partly mended) |
| [510](510-starved-nodes-end-invocations-late.md) | Starved nodes end invocations late (partly mended) |
| [511](511-calls-wait-while-a-lead-moves.md) | Calls wait while a shard's lead moves (partly mended) |
| [523](523-a-spill-at-a-stalled-disk-had-no-deadline.md) | A spill at a stalled disk had no deadline |
| [524](524-a-stalled-temporary-folder-failed-calls.md) | A stalled temporary folder failed the calls that needed code |
| [570](570-long-uploads-failed-on-busy-disks.md) | Long uploads failed on disks that were busy with them |
| [571](571-a-saturated-shard-took-new-calls.md) | A shard on saturated disks took new calls, and ended them late (partly mended) |
| [572](572-a-waiting-call-was-answered-late.md) | A call that waited was answered after more than 30 s |
| [580](580-new-calls-competed-with-those-from-before-a-restart.md) | New calls competed with those from before a restart (partly mended) |
| [581](581-cold-nodes-handed-over-leads-at-the-worst-time.md) | Cold nodes handed over leads at the worst time |
| [583](583-elections-among-cold-nodes-timed-out.md) | Elections among cold nodes timed out |
| [820](820-refusals-kept-cold-nodes-from-electing.md) | Refusals kept cold nodes from electing their leaders |
| [821](821-slow-disks-lost-their-leaders.md) | Shards that needed a slow disk lost their leaders, and elected none (partly mended) |
| [822](822-cold-nodes-accepted-more-than-they-could-finish.md) | Cold nodes accepted far more than they could finish (partly mended) |
| [980](980-a-swamped-leader-kept-its-leads.md) | A swamped leader could keep its leads for good |
| [981](981-a-slow-disk-made-a-starved-follower-impatient.md) | A slow disk made a starved follower impatient |
| [982](982-recovered-disks-still-failed-invocations.md) | Invocations that had written were failed for disks that had recovered (partly mended) |
| [656](656-stalled-disks-did-not-count-as-an-outage.md) | Stalled disks did not count as an outage at distant nodes |
| [1081](1081-a-slow-candidate-was-never-elected.md) | A shard with one sound and two slow disks elected no leader (partly mended) |
| [1263](1263-a-sound-candidate-never-waited-for-a-slow-vote.md) | A sound candidate never waited for a slow disk's vote |
| [1402](1402-the-last-campaigns.md) | Campaigns with new seeds still break promises of time (open) |

## Memory and disk space

| | The bug |
|---|---|
| [445](445-slow-loads-held-up-all-code.md) | Eight slow loads held up all other loads of code |
| [446](446-replies-to-resends-were-in-no-budget.md) | Replies to resends and look-ups were in no budget |
| [447](447-results-of-tasks-were-in-no-budget.md) | The results of a fork's tasks waited in no budget |
| [448](448-one-key-filled-the-disks-with-records.md) | A key that may only invoke could fill the disks |
| [450](450-each-election-left-a-configuration-in-memory.md) | Each election left a configuration in memory |
| [451](451-what-grew-in-the-soak.md) | A node's memory had never been seen to level off |
| [540](540-a-keys-share-refused-work-on-disks-with-room.md) | A key's share refused work on disks that had room |
| [1037](1037-a-split-doubled-the-room-of-its-table.md) | A split doubled the room that its table took |
| [1401](1401-resends-carried-their-large-results.md) | Resends of one id filled a node's heap with their results |

## Media

| | The bug |
|---|---|
| [265](265-a-jpeg-whose-tail-is-zeros.md) | A JPEG whose tail is zeros got an invented lower part |
| [266](266-harmless-damage-in-a-rare-jpeg.md) | Harmless damage was refused in CMYK, RGB and arithmetic JPEGs |
| [267](267-a-cropped-webp-lost-its-picture.md) | A cropped WebP lost its picture, and a narrow one turned green |
| [268](268-an-edit-list-gave-a-later-frame.md) | With an edit list, a preview gave a later frame |
| [269](269-valid-clips-were-called-corrupt.md) | Open groups of H.264, and clips that were trimmed into Matroska, were called corrupt |
| [270](270-tiffs-lost-their-transparency.md) | TIFFs lost their transparency, or were refused for their depth |
| [271](271-a-garbled-tiff-passed-its-checksum.md) | A garbled TIFF succeeded although its checksum was wrong |
| [272](272-deep-pictures-lost-their-shadows.md) | Deep pictures were cut to 8 bits before their curve was applied |
| [273](273-adobe-rgb-in-exif-was-taken-for-srgb.md) | Adobe RGB that only EXIF names was taken for sRGB |
| [274](274-valid-recordings-were-called-corrupt.md) | Trimmed, tagged and very short recordings were called corrupt |
| [275](275-an-ogg-excerpt-was-misplaced-or-cut-short.md) | An excerpt of Ogg FLAC started early, and a cut-off Ogg succeeded |
| [276](276-a-failed-thumbnail-had-written.md) | A failed thumbnail had replaced an output |
| [355](355-sound-was-joined-across-a-hole.md) | Sound was joined across a hole, and cut frames passed for an ending |
| [357](357-deep-pictures-with-tables-lost-their-shadows.md) | Deep pictures whose profile is a look-up table lost their shadows |
| [460](460-long-filler-got-jpegs-refused.md) | Long filler that is not zeros got some JPEGs refused |
| [461](461-garbled-jpegs-passed-for-ones-with-filler.md) | Garbled JPEGs passed for ones with a little filler |
| [462](462-joined-mp3s-were-refused.md) | Two joined MP3s were refused |
| [463](463-an-mp3-passed-with-a-tail-of-zeros.md) | An MP3 passed with a short tail of zeros |
| [464](464-edited-sound-was-cut-at-whole-packets.md) | The sound of an MP4 with several edits was misplaced |
| [465](465-one-edit-left-no-frame-to-show.md) | A clip with one edit had "no frame to show" |
| [466](466-two-small-differences-from-ffmpeg.md) | Opus in WebM ended late, and `probe` called mono MP3 in an MP4 stereo |
| [532](532-frames-within-a-tag-were-played.md) | Frames within a tag were played |
| [720](720-too-long-a-key-was-a-trap.md) | Too long a key was a trap |
| [721](721-a-limit-on-output-failed-a-call-that-had-written.md) | A limit on output failed a call that had written |
| [722](722-a-webp-or-avif-whose-tail-is-zeros.md) | A WebP or AVIF whose tail is zeros got an invented part |
| [723](723-a-pngs-last-checksum-was-not-read.md) | A PNG's last checksum was not read |
| [724](724-a-png-with-much-text-was-called-corrupt.md) | A PNG with much text was called corrupt |
| [725](725-a-webp-with-long-exif-was-not-turned.md) | A WebP with long EXIF was not turned upright |
| [726](726-a-gif-that-was-cut-before-a-frame.md) | A GIF that was cut just before a frame gave a shorter animation |
| [727](727-transparent-heif-pictures-had-grey-edges.md) | Transparent AVIF and HEIC pictures had grey edges |
| [728](728-a-fragmented-mp4-that-was-cut-short-passed.md) | A fragmented MP4 that was cut short passed |
| [729](729-keyframe-gave-another-than-the-nearest.md) | `keyframe` gave another than the nearest |
| [730](730-one-edit-showed-what-was-cut.md) | One edit showed and played what was cut |
| [731](731-a-clip-trimmed-into-fragments-began-before-its-cut.md) | A clip that was trimmed into fragments began before its cut |
| [732](732-some-wavs-that-were-cut-short-passed.md) | Some WAVs that were cut short passed |
| [733](733-sound-for-unusual-speakers-was-called-corrupt.md) | Sound for unusual speakers was called corrupt |
| [734](734-a-webm-with-bytes-after-it-was-called-corrupt.md) | A WebM with bytes after it was called corrupt |
| [920](920-a-clip-that-ends-in-a-list-of-packets-was-refused.md) | A whole clip that ends in a list of packets was called truncated |
| [921](921-one-edit-of-vorbis-began-late.md) | One edit of Vorbis began late |
| [922](922-an-rf64-of-unknown-size-was-refused.md) | An RF64 file of unknown size was called truncated |
| [923](923-plain-filler-got-jpegs-refused.md) | A little plain filler got JPEGs refused |
| [924](924-what-looked-like-bugs-in-media.md) | What looked like bugs in media, and is not |
| [983](983-an-mp4-passed-with-a-tail-of-zeros.md) | Vorbis or Opus in an MP4 passed with a tail of zeros |
| [650](650-a-cut-wav-of-three-gibibytes-passed.md) | A WAV of 2 to 4 GiB that was cut short passed (mostly mended) |
| [651](651-an-mp4-passed-with-a-hole-of-zeros.md) | Vorbis or Opus in an MP4 passed with a hole of zeros (mostly mended) |
| [657](657-slow-changes-froze-in-an-animated-webp.md) | What changed slowly was frozen in an animated WebP |
| [663](663-recordings-that-were-joined-were-misread.md) | Recordings that were joined gave a wrong excerpt (partly mended) |
| [1051](1051-frames-was-not-the-webps-count.md) | `frames` was not the count that the WebP had |
| [1052](1052-a-preview-outlasted-its-clip.md) | A moving preview outlasted its clip |
| [1053](1053-a-pngs-gamma-was-ignored.md) | A PNG's gamma was ignored |
| [1071](1071-the-largest-animations-ran-out-of-memory.md) | The largest animations ran out of memory |
| [1080](1080-joined-flacs-and-chained-oggs.md) | Joined FLACs gave the wrong sound, and a chained Ogg the wrong length (mended but for a rare case) |
| [1111](1111-a-seek-near-a-chains-join-gave-the-wrong-sound.md) | A seek near a chained Ogg's join gave the wrong sound |
| [1241](1241-a-join-in-silence-passed-unnoticed.md) | A join in long silence passed unnoticed (mended but for large files). Its fix is superseded by [1584](1584-a-join-is-searched-for-up-to-the-excerpt.md) |
| [1242](1242-a-pngs-code-points-were-ignored.md) | A PNG's `cICP` chunk was ignored |
| [1247](1247-a-false-list-of-fragments-got-a-clip-refused.md) | A whole MP4 whose sound begins late was called truncated |
| [1330](1330-chained-opus-was-decoded-with-the-first-header.md) | Every Opus stream of a chain was decoded with the first one's header |
| [1331](1331-an-animation-did-not-declare-its-alpha.md) | An animated WebP did not say that it is transparent |
| [3500](3500-derived-heif-pictures-were-refused.md) | Derived HEIF pictures were refused |
| [3590](3590-the-allocator-lay-across-two-pages.md) | The allocator lay across two pages |

## The checks themselves

| | The bug |
|---|---|
| [490](490-the-checker-took-a-nodes-word.md) | The checker took a node's word for when it owed an answer |
| [491](491-campaigns-lacked-the-faults-behind-the-bugs.md) | Campaigns lacked the faults and requests behind the bugs |
| [541](541-a-labs-log-hid-running-out-of-memory.md) | A lab's log hid that its node had run out of memory |
| [610](610-a-test-never-heard-that-a-move-was-called-off.md) | A test's map never heard that a move was called off |
| [612](612-what-the-fixes-cost-invocations.md) | What the fixes cost invocations |
| [823](823-a-mended-log-was-logged-as-an-error.md) | A damaged log that was mended was logged as an error |
| [824](824-campaigns-on-eight-shared-cores.md) | Campaigns still break promises of time on eight shared cores (open) |
| [996](996-a-sabotage-was-left-to-chance.md) | A sabotage was left to chance |
| [997](997-two-more-ways-for-file-names-to-become-one-key.md) | Two more ways for file names in forms to become one key |

## Other bugs

| | The bug |
|---|---|
| [365](365-a-replay-near-the-cpu-limit-diverged.md) | A replay near the CPU limit failed as `replay_diverged` |
| [366](366-a-stale-read-under-a-lock-is-saved-elsewhere.md) | A stale read under a lock can be saved in another file |
| [367](367-removing-a-folder-saves-half-written-files.md) | Removing a lock or a folder saves half-written files |
| [368](368-a-url-signed-for-too-long-works-later.md) | A URL that was signed for too long starts to work later |
| [369](369-empty-seeds-found-a-second-cluster.md) | Seeds that were all empty founded a second cluster |
| [370](370-a-call-is-accepted-without-its-code.md) | A call that was held up for long could be accepted without its code |
| [635](635-a-time-of-centuries-failed-every-write.md) | A time of centuries failed every write |
| [690](690-the-new-release-unpacked-over-the-old.md) | The new release unpacked over the old one |
| [3260](3260-a-walk-and-a-match-took-one-write.md) | A walk and a match both took one write |
| [3220](3220-a-mount-point-was-taken-for-a-new-disk.md) | A mount point was taken for a new disk |
| [3221](3221-a-revival-chose-between-two-losses.md) | A revival chose between two losses |
| [3261](3261-a-deleted-photo-got-a-new-size.md) | A deleted photo got a new size |

There is no entry 34. It was merged into 32. Other numbers were never used.
