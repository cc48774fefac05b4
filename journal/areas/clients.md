# Clients, the network and the JVM

An S3 request is [honoured whole or refused](../64-what-is-accepted-is-honoured.md), and the same holds for [CORS rules, forms and policies](../107-browsers-speak-s3.md) and for [an unclear setting](../1573-unclear-settings-are-refused.md). Many bugs below are things that [clients send by themselves](../1741-what-s3-clients-send-by-themselves.md).
Keys' secrets are [derived, so any node can check them](../17-keys-without-stored-secrets.md). A rendition is [one unreplicated file](../106-renditions-are-a-cache.md) on a holder of its source, which [presets](../1982-presets.md) and [imgproxy's URLs](../1983-imgproxys-urls.md) build on.

Virtual threads caused two long searches: a node that was [alive and silent for ever](../31-carriers-can-all-be-held.md), and [timeouts that the scheduler starved](../52-pace-by-the-wait-for-a-thread.md). The optimising compiler pays [only after two minutes](../37-who-gets-the-optimising-compiler.md), and [an ahead-of-time cache gains little](../1622-an-ahead-of-time-cache-gains-little.md).
We kept [the JDK's TLS](../25-tls-from-the-jdk.md), and use [one thread for a message](../1782-one-thread-for-a-message.md).

## Decisions

- [16](../16-multipart-uploads-are-ordinary-objects.md) A multipart upload is made of ordinary objects. Where do the parts of a multipart upload go? In ordinary objects, at the price of a copy. Superseded by [1881](../1881-a-completion-links-its-parts.md).
- [17](../17-keys-without-stored-secrets.md) Keys have no stored secrets, and revoking one waits. How does any node check a key, and learn that it is revoked? Secrets are derived, and revoking waits 3 s.
- [25](../25-tls-from-the-jdk.md) TLS comes from the JDK, and peers are known by name. The JDK's TLS, or BoringSSL? The JDK's, for 5% to 20% more on bulk bytes.
- [26](../26-lanes-reach-the-switch.md) Lanes reach the switch. How do commits get past bulk transfers on a full uplink? Packets are marked for the switch.
- [29](../29-a-cold-node-on-too-little-cpu.md) A cold node on too little CPU. Why does a cold node on two cores answer late? Not because of functions. Entry 52 found a cause.
- [31](../31-carriers-can-all-be-held.md) Every carrier can be held at once. How can a node be alive and silent for ever? Every thread that carries virtual threads was held at once.
- [37](../37-who-gets-the-optimising-compiler.md) Who gets the optimising compiler. Is the JVM's optimising compiler worth it on a small node? After two minutes.
- [62](../62-cold-code-wants-huge-pages-and-little-inlining.md) Cold code wants huge pages and little inlining. Which of the JVM's options make the node's own code cheaper? Huge pages, less inlining, and optimising sooner.
- [64](../64-what-is-accepted-is-honoured.md) 64. What is accepted is honoured, or the request is refused. How is nothing that an S3 client asks for ignored? Each operation lists what it acts on, and the rest is refused. So is a host name that we do not know.
- [106](../106-renditions-are-a-cache.md) Renditions are a cache, and not objects. Where is a picture kept that can be made again? In one unreplicated file, on a holder of its source.
- [107](../107-browsers-speak-s3.md) Browsers use S3's own means. How does a page upload and read directly? With S3's CORS rules, forms and policies, honoured whole or refused.
- [108](../108-renditions-against-sharp.md) Renditions against a plain GET, and against sharp. How fast are renditions, against a plain GET and against sharp behind nginx? Two thirds of a plain GET, and 1.7 to 1.95 times sharp, where the aim is 2.
- [1573](../1573-unclear-settings-are-refused.md) An unclear setting is refused, and not read in a new way
- [1574](../1574-one-list-of-issued-certificates.md) One list of issued certificates
- [1602](../1602-one-client.md) One client, and users' commands without the lab
- [1622](../1622-an-ahead-of-time-cache-gains-little.md) An ahead-of-time cache gains little
- [1741](../1741-what-s3-clients-send-by-themselves.md) What S3 clients send by themselves
- [1743](../1743-small-downloads-have-no-single-cost.md) Small downloads have no single cost
- [1781](../1781-why-resident-memory-rises-at-first.md) Why resident memory rises at first
- [1782](../1782-one-thread-for-a-message.md) One thread for a message
- [1824](../1824-the-archive-has-its-functions-compiled.md) The archive has its functions compiled
- [1862](../1862-small-gets.md) Small GETs
- [1982](../1982-presets.md) 1982. Presets. Presets.
- [1983](../1983-imgproxys-urls.md) 1983. imgproxy's URLs. imgproxy's URLs.
- [3681](../3681-a-sender-encrypts.md) Under TLS, a sender encrypts on its own thread

## Bugs

- [133](../133-a-resend-was-another-request.md) A client called a resend "refused" although it had run
- [134](../134-two-ids-became-one.md) The Java client turned two ids into one
- [135](../135-the-command-line-mangled-names.md) Without a UTF-8 locale the command line mangled names
- [136](../136-commands-succeeded-without-their-bytes.md) `put` saved nothing of some files, and output that was lost counted as success
- [220](../220-a-write-left-in-a-deleted-bucket.md) A confirmed write was left in a deleted bucket
- [221](../221-a-deleted-policy-came-back.md) A deleted policy came back
- [222](../222-a-refused-deletion-erased-settings.md) A refused deletion erased a bucket's settings
- [223](../223-a-repeated-creation-was-not-published.md) A repeated CreateBucket succeeded without being published
- [224](../224-a-multipart-upload-ended-twice.md) A multipart upload could end twice
- [225](../225-one-clock-swept-every-upload.md) One node's clock swept every multipart upload
- [226](../226-last-modified-went-backwards.md) Last-Modified went backwards
- [250](../250-repeated-signed-headers-killed-a-node.md) Repeated names in SignedHeaders killed a node
- [251](../251-silent-heads-filled-the-heap.md) Strangers' silent requests filled the heap
- [252](../252-a-node-outlived-its-heap.md) A node that had run out of memory stayed alive and silent
- [253](../253-unread-replies-filled-the-heap.md) Listings and records that were never read killed a node
- [254](../254-listings-carried-all-metadata.md) Four listings of objects with much metadata killed a node
- [255](../255-one-form-shut-out-the-owner.md) One upload form or one presigned URL shut out the owner
- [256](../256-small-wrong-answers-of-the-gateway.md) Small wrong answers of the gateway
- [257](../257-the-least-memory-did-not-start.md) A node with the least memory did not start
- [320](../320-a-revival-let-a-write-into-a-deleted-bucket.md) After a revival, a confirmed write could be left in a deleted bucket
- [321](../321-an-idle-delete-skipped-the-fence.md) On full disks, a delete in a deleted bucket got 204
- [322](../322-downloads-that-kept-up-were-cut.md) Downloads that kept up were cut
- [323](../323-refusals-for-memory-lacked-their-id.md) Replies for want of memory lacked the id, or the time to retry
- [324](../324-the-node-client-rounded-raw-numbers.md) The Node.js client rounded integers that were given as raw JSON
- [325](../325-the-least-memory-prepared-no-function.md) A node with the least memory could prepare no function
- [368](../368-a-url-signed-for-too-long-works-later.md) A URL that was signed for too long starts to work later
- [449](../449-listings-of-a-large-catalog-killed-a-node.md) Listings of a large catalog killed a node
- [542](../542-a-small-policy-killed-a-node.md) A small bucket policy killed a node
- [543](../543-a-completion-kept-text-in-no-budget.md) A multipart completion kept its text in no budget
- [590](../590-a-forms-key-killed-a-node.md) A form that repeats its file's name killed a node
- [591](../591-a-triggers-arguments-killed-a-node.md) A trigger that repeats its placeholder killed a node
- [592](../592-a-writer-could-guess-at-a-completed-upload.md) A key that may only write could test guesses at another's completed upload
- [593](../593-waiting-requests-kept-what-they-had-parsed.md) Waiting requests kept what they had parsed in no budget
- [594](../594-strangers-kept-parsed-headers.md) Strangers kept parsed headers in no budget
- [633](../633-what-a-revival-had-lost-came-back-after-its-removal.md) A trigger or a key that a revival had lost came back after its removal
- [652](../652-a-name-with-the-replacement-character-was-refused.md) A name that really had U+FFFD in it was refused
- [653](../653-replies-about-odd-keys-were-not-xml.md) Replies about keys that XML forbids could not be parsed
- [655](../655-changes-that-had-lost-slowed-the-winner.md) Changes of the catalog that had lost slowed the winner down
- [664](../664-resent-completions-slowed-each-other.md) Resent completions of an upload slowed each other down (partly mended)
- [686](../686-an-ended-key-kept-its-triggers.md) A key that a new secret had ended kept its triggers
- [687](../687-a-cut-off-node-used-deleted-cors-rules.md) A node that was cut off used CORS rules that had been deleted
- [689](../689-a-node-that-outlived-a-restore-accepted-revoked-keys.md) A node that outlived a restore accepted keys that were revoked later
- [691](../691-a-download-asked-silent-holders-twice.md) A download asked its silent holders twice
- [800](../800-key-updates-filled-the-heap.md) One stranger's TLS key updates filled the heap
- [801](../801-unfinished-tls-handshakes-were-in-no-budget.md) Unfinished TLS handshakes were in no budget
- [802](../802-a-timer-kept-strangers-closed-connections.md) A timer kept strangers' closed connections in memory
- [803](../803-evictions-lent-out-memory-that-was-still-held.md) Evictions lent out memory that was still held
- [804](../804-batch-deletes-killed-a-node.md) Batches of deletes killed a node
- [805](../805-a-form-that-was-not-utf-8-overwrote-another-object.md) A form that was not UTF-8 overwrote another object
- [806](../806-strangers-who-kept-asking-shut-out-the-owner.md) Strangers who kept asking shut out the owner
- [860](../860-writes-to-a-dead-shard-took-all-buffers.md) Writes to a shard that was down took every buffer
- [861](../861-escaped-file-names-became-one-key.md) Escaped file names in forms became one key
- [862](../862-half-a-surrogate-pair-became-a-question-mark.md) Half of a surrogate pair became a question mark
- [863](../863-a-few-long-hellos-closed-honest-handshakes.md) A few long hellos closed honest TLS handshakes
- [864](../864-a-local-run-made-two-files-one-object.md) A local run made two files one object
- [995](../995-a-contested-change-was-left-in-doubt.md) A contested change of the catalog was left in doubt
- [1035](../1035-a-missing-revocation-list-was-made-anew.md) A missing list of revocations was made anew, and empty
- [1036](../1036-a-revoked-intermediate-still-counted.md) A revoked intermediate certificate still counted
- [1047](../1047-uploads-starve-on-a-thin-link.md) Uploads that share a thin link starve one another (open)
- [1048](../1048-a-copy-reported-another-time.md) A copy reported another time than its object had
- [1049](../1049-resent-copies-slowed-each-other.md) Resent copies slowed each other down (partly mended)
- [1050](../1050-urls-with-dot-segments-got-403.md) A rendition's URL got 403 if its key had a dot segment
- [1070](../1070-resent-completions-got-their-errors-in-turn.md) Resent completions of an upload got their errors in turn
- [1090](../1090-a-lease-from-mirrors-did-not-notice-a-restore.md) A lease from mirrors did not notice a restore
- [1101](../1101-an-authority-without-its-serials-made-an-empty-list.md) An authority without its serials made an empty list of revocations. An authority without its serials made an empty list of revocations. Its fix is superseded by [1574](../1574-one-list-of-issued-certificates.md).
- [1110](../1110-resent-copies-got-their-errors-in-turn.md) Resent copies got their errors in turn
- [1240](../1240-a-copy-onto-itself-undid-writes.md) A copy onto itself undid confirmed writes
- [1243](../1243-listings-repeated-what-xml-cannot-hold.md) Listings repeated parameters that XML cannot hold
- [1244](../1244-a-crash-left-an-authority-unusable.md) A crash in `driftwood certs` left a folder that it refused
- [1245](../1245-long-copies-outlasted-their-clients.md) Long copies and completions outlasted their clients (mended for the AWS SDKs)
- [1246](../1246-a-move-onto-itself-deleted-the-object.md) A move to where an object already was deleted it
- [1248](../1248-revoked-certificates-stayed-valid.md) `certs --revoke` reported certificates as revoked that were not. `certs --revoke` reported certificates as revoked that were not. Its fix is superseded by [1574](../1574-one-list-of-issued-certificates.md).
- [1260](../1260-a-download-waited-too-long-for-silent-holders.md) A download waited too long for silent holders
- [1300](../1300-an-append-kept-a-stale-digest.md) After an append, s3cmd and rclone believed a stale digest
- [1301](../1301-an-upload-was-sent-again-for-ever.md) A slow upload was sent again for ever
- [1302](../1302-each-step-of-a-write-had-its-own-time.md) A put or a copy got its error after 14 s
- [1362](../1362-a-completion-drew-a-deadline-for-each-step.md) A completion had a new deadline for each step (partly mended)
- [1364](../1364-a-new-member-closes-its-clients-connections.md) A node that becomes a new member closes its clients' connections. A node that becomes a new member closes its clients' connections (open).
- [1390](../1390-a-revocation-of-several-nodes-stopped-at-the-first.md) A revocation of several nodes stopped at the first
- [1572](../1572-a-copy-in-parts-onto-itself.md) A copy in parts onto itself
- [2248](../2248-a-bad-sector-blocked-repair.md) A bad sector in a file's last copy blocked its shard's repair
- [2320](../2320-a-copy-onto-itself-undid-tags.md) A copy onto itself undid confirmed tags
- [2321](../2321-a-move-onto-itself-deleted-objects.md) A move onto itself deleted its objects
- [2322](../2322-a-certified-name-chose-the-bucket.md) A name in the certificate sent requests to another bucket
- [2326](../2326-version-2-left-parameters-unsigned.md) Signature Version 2 left the JSON API's parameters unsigned
- [2327](../2327-a-new-authority-forgave-a-stolen-node.md) A new authority's list forgave a stolen node
- [2328](../2328-revoking-by-name.md) A revocation missed certificates that its folder did not know
- [2329](../2329-a-variable-became-the-token.md) A variable became the owner's token
- [2333](../2333-up-replaced-a-users-function.md) `up` replaced a user's function
- [2334](../2334-commands-ignored-the-users-token.md) Commands ignored the user's token
- [2335](../2335-an-expiry-in-milliseconds.md) An expiry in milliseconds never came
- [2336](../2336-secrets-as-editors-save-them.md) Secrets as editors save them
- [2337](../2337-an-argument-given-twice.md) An argument that was given twice was taken
- [2338](../2338-version-2-cannot-show-its-life.md) A URL of Version 2 cannot show how long it was signed for
- [2339](../2339-an-upload-forgot-its-checksum.md) A multipart upload forgot the checksum that it was asked for
- [2340](../2340-an-unpadded-checksum.md) A checksum without padding made an object unreadable
- [2341](../2341-s3cmds-copies-were-refused.md) s3cmd's copies were refused
- [2342](../2342-a-tracking-parameter-broke-a-link.md) A tracking parameter broke a link
- [2343](../2343-a-form-stored-its-variable.md) A form stored `${filename}`
- [2344](../2344-a-proxys-header-broke-signatures.md) A proxy's header broke signatures
- [2346](../2346-s3cmd-was-told-access-denied.md) s3cmd reported a bad value as "access denied"
- [2414](../2414-two-ways-to-write-a-number.md) The two client libraries wrote equal values differently
- [2415](../2415-a-preset-put-during-its-deletion.md) A preset that was put during its deletion left the old one served
- [2509](../2509-the-guard-of-moves-stopped-plain-deletes.md) The guard against moves onto themselves stopped ordinary deletes
- [2511](../2511-mc-moved-an-object-onto-itself.md) `mc mv` deleted an object that it moved onto itself beside another
- [2554](../2554-a-moved-object-lost-its-etag.md) An object that moved to `recovered-ID` got a new version, time and ETag
- [2610](../2610-a-rule-for-moves-onto-themselves.md) A move onto itself by an unknown tool deleted its objects
- [2614](../2614-three-corners-of-s3.md) Three corners of S3
- [2615](../2615-a-variable-within-a-token.md) A variable within a token was not noticed
- [2616](../2616-a-failed-revocation-revoked.md) `certs --revoke` failed, and had revoked all the same
- [2619](../2619-json-with-a-byte-order-mark.md) JSON with a byte order mark was refused
- [2680](../2680-our-own-headers-were-passed-over.md) A put ignored `X-Driftwood-If-Version`
- [2682](../2682-a-repeated-completion-had-no-checksum.md) A repeated completion's reply had no checksum
- [2684](../2684-the-signer-dropped-a-map-of-options.md) The signer for Node.js dropped options that were given as a `Map`
- [2920](../2920-more-moves-onto-themselves.md) Two more moves onto themselves deleted their objects
- [2921](../2921-any-variable-in-a-written-secret.md) A variable that touched a word still became the secret
- [2924](../2924-s3fs-could-not-keep-a-files-mode.md) s3fs could not keep a file's mode
- [2925](../2925-long-copies-and-old-urls-again.md) Silent copies and URLs of Version 2 were tried again
- [2987](../2987-version-2-refused-two-of-boto3s-urls.md) Version 2 refused two of boto3's URLs
- [3091](../3091-written-secrets-are-told-by-likelihood.md) A variable beside digits or odd signs became the secret
- [3097](../3097-a-touch-in-parts-blocked-rclones-delete.md) After a touch in parts, rclone's delete got 400 (not mended)
- [3301](../3301-one-rule-for-secrets.md) An unexpanded variable could still be a secret
- [3303](../3303-a-plus-in-a-copys-source.md) A plus sign in a copy's source named another key
- [3304](../3304-headers-and-urls-that-tools-send.md) Headers and URLs that tools send were refused
- [3320](../3320-the-console-said-false-things.md) The console and `status` said false things
- [3321](../3321-the-site-judged-uploads-by-name.md) The example site judged uploads by name, and showed the wrong photo
- [3344](../3344-the-guide-for-moving-in-failed.md) The guide for moving in failed
- [5121](../5121-a-monitor-read-settings.md) A key that only monitors read functions' settings and triggers' arguments
- [5123](../5123-one-letter-passed-as-a-token.md) One letter passed as the owner's token
- [5124](../5124-the-site-could-not-be-started-twice.md) The example site could not be started twice
- [5125](../5125-a-slip-in-the-console-cancelled-a-workflow.md) A slip in the console cancelled a workflow for good
- [5126](../5126-the-console-showed-an-outage-as-emptiness.md) The console showed an outage as emptiness
- [5127](../5127-failed-children-counted-as-progress.md) Failed and cancelled children counted as progress
- [5128](../5128-older-workflows-vanished-from-the-console.md) Running and failed workflows vanished from the console
- [5129](../5129-the-consoles-rate-was-a-minute-old.md) The console's calls a second were a minute old
- [5130](../5130-a-reload-lost-the-gallerys-reason.md) A reload turned the gallery's refusal into another message
