# Invocations, triggers and jobs

The first design applied each write at once, and [one shard kept its history](../05-one-history-at-home.md). A call could then write and meet a dead shard, so we added [suspension](../79-waiting-for-a-dead-shard-costs-nothing.md) and [a dry run](../95-a-dry-run-before-the-first-write.md).
Those were cases, and the fix was a rule: [an invocation commits all or nothing](../1520-an-invocation-commits-all-or-nothing.md), under [one deadline](../1521-one-deadline.md). Rivals for a key [queue at its leader](../1512-rivals-take-turns.md), and [an output never goes back in time](../1511-an-output-never-goes-back-in-time.md).

The cost of a call is mostly its log entries. [Three](../35-acceptance-rides-with-the-first-step.md) became [one for an id that is routed to its output](../80-one-entry-for-the-common-call.md), and [two for any other](../3452-an-answer-after-two-entries.md). Counting a call's first run in the log made it dear again.
[Not counting it](../3450-a-crash-is-reported-afterwards.md) let one id kill a whole cluster, so [two holders remember it](../3650-holders-remember-an-early-run.md) instead. [What a call still costs](../3652-one-round-and-what-is-left.md) has the profile.

Triggers need no second protocol, since [the entry that accepts a call takes its event](../109-acceptance-consumes-the-event.md). [Jobs](../1940-a-job-walks-each-shard-by-generation.md) and [notices](../1943-a-notice-is-a-row-in-its-invocations-home.md) reuse that.

## Decisions

- [05](../05-one-history-at-home.md) One history at home, and no clock in it. How does a write happen once, when any node may die? One shard keeps one history, with no clock in it. Superseded by [1520](../1520-an-invocation-commits-all-or-nothing.md).
- [35](../35-acceptance-rides-with-the-first-step.md) Acceptance rides with the first step. How few commits can an invocation make? Three. Two worked, but weakened a promise for 3 ms. Superseded by [1520](../1520-an-invocation-commits-all-or-nothing.md).
- [51](../51-what-a-small-invocation-costs.md) What a small invocation costs. Where does a small invocation's CPU go? Half to consensus, and the rest everywhere.
- [61](../61-where-a-media-calls-time-goes.md) Where a media call's time goes. And a media call's, outside its function? On waking threads about 200 times. There is no one large cause.
- [79](../79-waiting-for-a-dead-shard-costs-nothing.md) Waiting for a dead shard costs nothing. What happens to work whose shard is down for an hour? A circuit breaker refuses it early, and what has written is suspended on disk. Superseded by [1520](../1520-an-invocation-commits-all-or-nothing.md).
- [80](../80-one-entry-for-the-common-call.md) One entry for the common call. Can a call be one commit and not three? Yes, if its id is routed to its output.
- [81](../81-a-continuation-can-be-resumed-twice.md) A continuation can be resumed twice. Can one function visit six holders at once? Yes. A fork is an effect, and its tasks only read.
- [95](../95-a-dry-run-before-the-first-write.md) A dry run before the first write. How is a call kept from writing and then meeting a dead shard? A copy of its continuation runs ahead, with pretended writes. Superseded by [1520](../1520-an-invocation-commits-all-or-nothing.md).
- [96](../96-the-time-starts-again-after-an-outage.md) The time starts again after an outage. What does the deadline mean after an outage? It starts again, if the majority was really lost. A flood with faults is still a miss. Superseded by [1521](../1521-one-deadline.md).
- [97](../97-a-send-outlives-its-record.md) A send can outlive its record. What stops a late repeat once its record has expired? Home denies any stamp as low as one that it has forgotten.
- [109](../109-acceptance-consumes-the-event.md) Acceptance consumes the event. How does a write invoke a function exactly once? Its event is in its own shard, and the command that accepts the invocation takes it.
- [110](../110-spans-are-made-from-the-record.md) Spans are made from the record. How can tracing cost nothing when it is off? Spans are made from the record, once the invocation has ended.
- [121](../121-a-follower-relays.md) A follower relays for a node that cannot reach the leader. What if only some nodes can reach a leader? A follower relays their commands, once.
- [125](../125-what-is-left-outside-a-function.md) What is left outside a function. What is left of that after one entry? No step of more than a point or two. Most of the aims are missed.
- [127](../127-the-last-hour-in-memory.md) The last hour is kept in memory, by the node that took the call. Where does the console get the last hour of every function? From the memory of the nodes that took the calls, added up only while somebody looks.
- [131](../131-short-outages-and-restarts.md) Short outages and restarts. Which outages did a home not notice? Short ones, islands and its own restart. Some campaigns still miss isolation. Superseded by [1521](../1521-one-deadline.md).
- [1510](../1510-rows-are-staged-by-key.md) Rows are staged by key, and hold their own files
- [1511](../1511-an-output-never-goes-back-in-time.md) An output never goes back in time
- [1512](../1512-rivals-take-turns.md) Rivals take turns at the key's leader
- [1520](../1520-an-invocation-commits-all-or-nothing.md) An invocation commits all or nothing
- [1521](../1521-one-deadline.md) One deadline
- [1522](../1522-what-is-kept-of-format-v37.md) What a home keeps of format V37
- [1532](../1532-appends-share-a-turn.md) Appends that are told their numbers share a turn
- [1533](../1533-turns-in-order.md) A run holds all of its turns before it commits
- [1571](../1571-triggers-without-clocks-or-a-cap.md) Triggers need no clock, and keep every failure
- [1760](../1760-a-forgotten-key-is-told-by-its-next-version.md) A forgotten key is told by its next version
- [1761](../1761-nobody-queues-while-holding-a-turn.md) Nobody queues while holding a turn
- [1784](../1784-a-result-goes-straight-home.md) A result that goes straight home: built, and taken out
- [1841](../1841-a-call-that-queues-for-a-key-is-not-accepted.md) A call that queues for a key is not accepted
- [1843](../1843-one-deadline-for-a-request.md) One deadline for a request
- [1940](../1940-a-job-walks-each-shard-by-generation.md) A job walks each shard, and a generation says what was there before
- [1942](../1942-triggers-on-deletes-and-by-suffix.md) Triggers on deletes, and by suffix
- [1943](../1943-a-notice-is-a-row-in-its-invocations-home.md) A notice is a row in its invocation's home
- [2020](../2020-a-turn-outlasts-its-commit.md) A turn outlasts its commit, and a call with rivals is accepted with it
- [2062](../2062-what-is-left-of-a-calls-cost.md) What is left of a call's cost
- [3450](../3450-a-crash-is-reported-afterwards.md) A crash is reported afterwards, and no run is logged before. A crash is reported afterwards, and no run is logged before: built, and taken out.
- [3451](../3451-a-slow-call-speaks-once.md) A slow call speaks once, and the gateway still proposes
- [3452](../3452-an-answer-after-two-entries.md) A plain key is answered after two log entries
- [3650](../3650-holders-remember-an-early-run.md) Two holders remember an early run
- [3651](../3651-finish-rides-along.md) Finish rides with home's next entry
- [3652](../3652-one-round-and-what-is-left.md) One round for every commit, and what a call still costs
- [3962](../3962-one-lock-table.md) One lock table at the leader orders all writers of a key
- [3964](../3964-one-commit-what-is-met-and-what-is-not.md) What a call costs after one commit, and why the aims are missed
- [4050](../4050-a-workflow-lives-in-one-home.md) A workflow lives in one home, and a step is an invocation
- [4051](../4051-what-a-checkpoint-and-a-sleeper-cost.md) What a checkpoint and a sleeping workflow cost
- [5101](../5101-the-workflow-ledger-of-v51-is-frozen.md) The workflow ledger of V51 is kept as it was
- [6103](../6103-what-is-left-of-the-waits-between-nodes.md) What is left of a call's waits, and of the node's CPU
- [6104](../6104-a-fork-checks-its-tasks-side-by-side.md) A fork checks its tasks side by side

## Bugs

- [290](../290-a-late-command-ran-an-id-again.md) A command that arrived after its id's record had expired ran the call again
- [291](../291-a-closed-connection-delivered-its-requests-much-later.md) A closed connection delivered its requests much later
- [292](../292-a-call-began-to-write-with-too-little-time-left.md) After an outage, a call began to write with too little time left
- [293](../293-retries-after-an-outage-made-other-calls-late.md) Retries after an outage made other calls late
- [294](../294-a-node-took-11-s-to-notice-a-silent-shard.md) A node took 11 s to notice a silent shard, and stranded calls between two writes
- [295](../295-a-silent-home-failed-what-had-written.md) A silent home failed invocations that had written
- [296](../296-the-test-of-an-idle-cluster-counted-expiry.md) The test of an idle cluster took the expiry of records for waiting
- [297](../297-two-slow-disks-keep-invocations-pending.md) Two slow disks kept accepted invocations pending (partly mended)
- [298](../298-a-resend-was-refused-without-the-catalog.md) A healthy home's outcome was refused while the catalog was out of reach
- [330](../330-a-failure-listed-eight-writes.md) A trigger's failure listed only eight writes
- [331](../331-a-triggered-invocation-ran-for-minutes.md) A triggered invocation could run for four minutes
- [332](../332-a-trigger-stopped-at-128-waiting-events.md) A trigger stopped once 128 events waited
- [333](../333-triggers-multiplied.md) Triggers that write under one another's prefix multiplied
- [334](../334-a-burst-of-long-calls-all-timed-out.md) A burst of long calls of a cheap function all timed out
- [335](../335-deep-stacks-starved-one-another.md) A flood of calls with deep stacks made no progress
- [336](../336-a-flood-of-many-writes-all-timed-out.md) A flood of a function with many writes all timed out
- [337](../337-arca-undercounted-pull.md) `bench placement --rows arca` printed a wrong ratio
- [338](../338-an-early-run-is-not-counted.md) A run that kills its node before it is accepted is not counted
- [365](../365-a-replay-near-the-cpu-limit-diverged.md) A replay near the CPU limit failed as `replay_diverged`
- [366](../366-a-stale-read-under-a-lock-is-saved-elsewhere.md) A stale read under a lock can be saved in another file
- [369](../369-empty-seeds-found-a-second-cluster.md) Seeds that were all empty founded a second cluster
- [370](../370-a-call-is-accepted-without-its-code.md) A call that was held up for long could be accepted without its code
- [475](../475-a-resend-at-the-end-of-a-short-retention-ran-again.md) A resend at the end of a short retention ran again
- [476](../476-a-revived-home-runs-a-lost-invocation-again.md) A revived home runs a lost invocation again (open)
- [477](../477-an-invocation-lost-the-time-that-an-outage-had-given-it.md) An invocation lost the time that an outage had given it
- [478](../478-a-half-done-invocation-queued-behind-new-work.md) A half-done invocation queued behind new work
- [479](../479-five-power-cuts-failed-an-invocation.md) Five power cuts failed an invocation
- [480](../480-sixteen-half-done-invocations-stopped-a-trigger.md) Sixteen half-done invocations stopped a trigger
- [481](../481-calls-that-were-held-back-were-accepted.md) Calls that were held back were accepted, and timed out
- [550](../550-a-function-that-rebooted-machines-was-retried-for-ever.md) A function that rebooted its machines was retried for ever
- [551](../551-a-late-purge-let-two-invocations-of-an-object-overlap.md) A late purge let two invocations of an object overlap
- [552](../552-a-burst-of-async-calls-was-accepted.md) A burst of async calls was accepted, and timed out
- [553](../553-a-burst-of-many-writes-was-accepted.md) A burst of unexpectedly many writes was accepted, and timed out
- [554](../554-calls-that-would-soon-have-started-were-refused.md) Calls that would soon have started were refused
- [635](../635-a-time-of-centuries-failed-every-write.md) A time of centuries failed every write
- [690](../690-the-new-release-unpacked-over-the-old.md) The new release unpacked over the old one
- [760](../760-triggers-filled-a-segment-of-the-catalog.md) A key's triggers could fill a segment of the catalog
- [761](../761-a-resumed-invocation-was-charged-for-its-homes-election.md) A resumed invocation was charged for its home's election
- [762](../762-the-end-of-an-outage-throttled-a-warm-node.md) The end of an outage throttled a warm node
- [763](../763-a-failed-condition-counted-as-a-write.md) A write whose condition had failed counted as a write
- [764](../764-signing-a-url-rounded-its-numbers.md) Signing a URL rounded its numbers
- [765](../765-a-long-outage-outlasts-what-an-invocation-read.md) A long outage outlasted the versions that a suspended invocation read (mostly mended)
- [840](../840-a-splits-half-did-not-inherit-its-parents-time.md) A split's half did not inherit its parent's time
- [841](../841-staggered-restarts-charged-an-invocation-for-a-shards-outage.md) Staggered restarts charged an invocation for a shard's outage
- [842](../842-a-gateways-slow-clock-failed-new-calls-after-a-restart.md) A gateway's slow clock failed new calls after a restart
- [843](../843-a-revival-could-leave-two-triggers-of-one-name.md) A revival could leave two triggers of one name
- [844](../844-one-call-with-many-writes-got-cheap-calls-refused.md) One call with many writes got its function's cheap calls refused
- [880](../880-thirty-long-writers-all-timed-out.md) Thirty calls of 200 writes were all accepted, and all timed out half done
- [990](../990-an-outage-could-stop-collection-for-ever.md) An outage, or what looked like one, could stop collection for ever
- [1046](../1046-a-changed-prefix-lost-events.md) Changing a trigger's prefix during a cut lost events. Changing a trigger's prefix during a cut lost events. Its fix is superseded by [1571](../1571-triggers-without-clocks-or-a-cap.md).
- [1220](../1220-one-wrong-clock-lost-a-triggers-events.md) One wrong clock lost a trigger's events (mostly mended). One wrong clock lost a trigger's events (mostly mended). Its fix is superseded by [1571](../1571-triggers-without-clocks-or-a-cap.md).
- [1221](../1221-former-prefixes-were-dropped-silently.md) A trigger's former prefixes were dropped silently. A trigger's former prefixes were dropped silently. Its fix is superseded by [1571](../1571-triggers-without-clocks-or-a-cap.md).
- [1310](../1310-corrected-clocks-lost-a-triggers-events.md) Clocks that were corrected during a cut lost a trigger's events. Clocks that were corrected during a cut lost a trigger's events. Its fix is superseded by [1571](../1571-triggers-without-clocks-or-a-cap.md).
- [1360](../1360-a-retry-missed-half-of-a-split-shard.md) Retrying a trigger's failures missed the half of a shard that split meanwhile
- [1361](../1361-the-largest-ending-did-not-fit-beside-its-request.md) The largest ending did not fit in one command with its request
- [1363](../1363-successors-outlast-the-hold-on-versions.md) Many successors could outlast the hold on replaced versions (open, and not seen on real nodes)
- [2011](../2011-what-a-check-of-the-newest-features-found.md) Six faults in the newest features
- [2171](../2171-a-sweep-between-two-counts.md) A sweep between two counts
- [2201](../2201-listings-hid-lost-updates.md) Listings hid lost updates
- [2202](../2202-a-delete-was-dropped.md) A delete was dropped
- [2203](../2203-a-write-in-between-let-an-older-output-in.md) A write in between let an older output in
- [2204](../2204-a-listing-was-no-input.md) A listing was no input
- [2205](../2205-an-output-was-labelled-with-its-first-look.md) An output was labelled with its maker's first look
- [2206](../2206-a-commit-landed-in-a-new-bucket.md) A commit landed in a new bucket of the same name
- [2207](../2207-a-rename-dropped-metadata.md) A rename or an edit dropped an object's metadata
- [2208](../2208-a-lock-did-not-guard-listings.md) A lock did not guard what was listed
- [2209](../2209-a-busy-input-froze-an-output.md) A busy input froze an output of many
- [2210](../2210-blind-appends-landed-in-opposite-orders.md) Blind appends landed in opposite orders
- [2211](../2211-locks-left-delete-markers.md) Locks left delete markers
- [2212](../2212-a-rendition-missed-its-openers-write.md) A rendition missed its opener's write
- [2213](../2213-a-later-task-read-an-older-version.md) A later task read an older version
- [2214](../2214-a-missing-folder-was-in-no-record.md) A missing folder was in no record
- [2281](../2281-one-node-believed-in-a-lost-bucket.md) One node went on believing in a lost bucket
- [2360](../2360-a-wrong-clock-starved-other-gateways.md) A gateway's wrong clock starved rivals for a key
- [2361](../2361-readers-under-locks-shut-out-writers.md) Readers under locks shut out a key's writers
- [2362](../2362-rivals-at-a-shared-output-took-no-turns.md) Rivals at a shared output took no turns
- [2363](../2363-slow-turns-were-spoilt.md) Writers who take no turns spoilt slow turns
- [2364](../2364-calls-with-many-effects-failed-together.md) Calls with many effects were accepted, and failed together
- [2365](../2365-a-starved-shard-failed-calls-early.md) A starved shard failed calls early, and rivals were blamed for slow shards
- [2412](../2412-a-rate-was-forgotten.md) A trigger's rate was forgotten whenever its queue was empty
- [2413](../2413-a-hanging-receiver-took-all-the-room.md) A receiver that began to hang held up other servers' notices
- [2419](../2419-existing-on-a-running-trigger.md) `existing` on a running trigger acted twice on every version
- [2473](../2473-one-large-call-times-out.md) One call within the limits times out on an idle cluster
- [2474](../2474-names-are-announced-one-by-one.md) A call that writes 9,000 objects to an indexed bucket times out
- [2504](../2504-a-missing-key-seemed-newer.md) A call that had found a key missing overwrote a confirmed write to it
- [2508](../2508-shared-work-kept-a-deleted-bucket.md) Shared work kept a deleted bucket's id
- [2551](../2551-a-commit-that-a-revival-cut-in-two.md) A call in mid-commit succeeded without all its writes
- [2552](../2552-silence-passed-for-success.md) A silent shard let a record pass for a success
- [2611](../2611-a-reader-passed-a-round-that-had-listed.md) A lock's listings were checked before its commit, and not with it
- [2612](../2612-a-lock-missed-a-renditions-listing.md) A lock did not guard what a rendition had listed
- [2651](../2651-one-deadline-for-a-call.md) Each step of a call had its own timeout
- [2652](../2652-a-late-report-got-a-queueing-call-accepted.md) A late report, or a lapsed turn, got a queueing call accepted
- [2653](../2653-two-calls-waited-for-each-others-turns.md) Two calls waited for each other's turns
- [2654](../2654-recovery-compared-wall-clocks.md) Recovery compared two machines' wall clocks
- [2710](../2710-existing-on-a-widened-trigger.md) A widened trigger took `existing`, and ignored it
- [2711](../2711-notices-went-by-wall-clocks.md) Wrong clocks held notices back, or gave them up
- [2712](../2712-a-hanging-server-took-all-room-for-notices.md) Many keys' posts to one hanging server took all the room
- [2719](../2719-a-task-lacked-its-parents-look-up.md) A task's rendition was not of the version that its parent looked up
- [2730](../2730-a-lock-missed-a-narrower-renditions-listing.md) A lock did not guard what a rendition with narrower grants had listed
- [2801](../2801-a-lock-missed-a-change-that-was-undone.md) A lock missed a change to a listing that was undone again
- [2804](../2804-an-early-run-is-counted.md) A resend ran before its home had counted it
- [2830](../2830-blind-writers-and-holders-starved-each-other.md) Blind writers and holders of turns starved each other
- [2831](../2831-a-lost-holder-kept-its-key.md) A lost holder kept its key for longer than a call lasts
- [2832](../2832-home-waited-twice-for-silence.md) Home waited twice for an attempt's silence
- [2833](../2833-an-accepted-attempt-was-cancelled.md) An accepted call's only attempt was cancelled
- [2834](../2834-a-listing-stopped-without-a-word.md) A listing that met a silent shard stopped without a word
- [2835](../2835-a-pile-up-outlasted-the-cold.md) A pile-up outlasted the cold, and slow calls with rivals were accepted in it
- [2895](../2895-why-a-receiver-does-not-count.md) Why a holder that is being sent its state still does not count
- [2896](../2896-why-a-key-needs-a-lease.md) Why a node that reaches few shards refuses keys
- [2922](../2922-nine-hanging-receivers-filled-the-room.md) Nine receivers that hung held up all other notices
- [2961](../2961-a-refused-trigger-ran.md) A trigger that was refused ran all the same
- [2962](../2962-a-discarded-notice-was-still-posted.md) A discarded notice was still posted
- [2963](../2963-a-renditions-listing-hid-a-lost-update.md) A rendition's listing hid a lost update
- [2964](../2964-a-folders-page-hid-new-names.md) A folder's page hid new names
- [2965](../2965-a-change-in-doubt-was-called-refused.md) A change in doubt was called refused
- [2966](../2966-a-slow-job-did-not-begin.md) A slow job did not begin
- [2967](../2967-older-failures-are-not-listed.md) Failures from before an upgrade were not listed
- [2988](../2988-a-restore-in-parts-was-refused.md) Restoring the current version in parts was refused
- [3000](../3000-a-refused-send-used-up-a-turn.md) A refused send used up a turn of its rate
- [3032](../3032-a-gateway-accepted-what-its-node-would-have-refused.md) A gateway accepted a call before its node could refuse it
- [3033](../3033-refused-sends-left-their-runs-counted.md) Refused sends left their early runs counted
- [3036](../3036-harmless-deletes-reran-a-locked-program.md) Harmless deletes made a locked program run again
- [3065](../3065-three-leads-that-changed-no-code.md) Three leads that changed no code
- [3120](../3120-a-dead-deciding-shard-was-waited-for.md) Callers waited for a deciding shard that was known to be down
- [3121](../3121-a-commit-at-a-dead-shard-kept-its-turns.md) A commit that waited for a dead shard kept its turns
- [3122](../3122-shed-callers-went-ahead-without-a-turn.md) Callers whose requests were shed went ahead without a turn
- [3123](../3123-a-second-send-jumped-the-queue.md) A second send was accepted however long its keys' queues were
- [3125](../3125-what-still-fails-calls.md) What still fails or delays calls (open)
- [3152](../3152-a-job-passed-over-a-commit-that-was-not-applied.md) A job passed over a commit that was not applied yet
- [3156](../3156-a-trigger-did-not-list-a-success-that-lost-its-writes.md) A trigger did not list a success that had lost its writes
- [3158](../3158-readers-wait-for-a-round-that-has-listed.md) Readers wait for a round that has listed
- [3260](../3260-a-walk-and-a-match-took-one-write.md) A walk and a match both took one write
- [3261](../3261-a-deleted-photo-got-a-new-size.md) A deleted photo got a new size
- [3300](../3300-a-mistyped-job-wrote-one-object.md) A mistyped job wrote one object
- [3302](../3302-taken-notices-were-repeated.md) Notices that were taken were repeated
- [3342](../3342-a-failure-dropped-its-output.md) A failure dropped what it had printed
- [3343](../3343-drained-nodes-blocked-an-upgrade.md) Drained nodes blocked the end of an upgrade
- [3960](../3960-a-slow-home-is-timed-first.md) A slow home is timed before it accepts a long round
- [5004](../5004-a-split-parted-a-write-from-its-record.md) A split parted a write from its record
- [5005](../5005-a-revival-ran-an-events-workflow-again.md) A revival ran an event's workflow again
- [5006](../5006-a-revival-forgot-a-workflow-that-had-written.md) A revival forgot a workflow that had written
- [5100](../5100-a-rejected-step-started-its-children.md) A step whose commit was rejected started its children
- [5102](../5102-a-workflow-went-on-after-lost-writes.md) A workflow went on after a revival had lost a step's writes
- [5103](../5103-a-cancel-killed-every-holder.md) A cancel killed every holder of a shard
- [5104](../5104-wrong-clocks-destroyed-workflows.md) One wrong wall clock destroyed workflows
- [5105](../5105-a-triggers-retry-repeated-steps.md) Retrying a trigger's failure repeated a workflow's steps
- [5106](../5106-one-retry-resumed-a-workflow-twice.md) One retry resumed a workflow twice
- [5112](../5112-blocked-steps-held-up-other-workflows.md) Steps that waited for a dead shard held up all other workflows
- [5113](../5113-sleeping-workflows-stopped-their-trigger.md) A thousand sleeping workflows stopped their trigger
- [5114](../5114-results-within-their-limit-failed.md) Children's results within their limit failed for good
- [5115](../5115-a-deleted-upload-was-listed-as-a-failure.md) A deleted upload was listed as its workflow's failure
- [5116](../5116-saved-states-escaped-their-keys-share.md) Saved states escaped their key's share of the disks
- [5117](../5117-a-cancelled-step-reused-request-keys.md) A cancelled step reused the keys of a step that had timed out
- [5118](../5118-a-deploying-key-reached-other-functions.md) A deploying key reached functions that it may not invoke
- [5119](../5119-a-deploying-key-replaced-a-function-with-a-secret.md) A deploying key could replace or delete a function that had a secret
- [5120](../5120-an-old-secret-was-sent-after-its-change.md) A secret's old value was sent after its change had returned
- [5122](../5122-a-receivers-name-could-point-inside.md) A receiver's name could point at any private address
- [5131](../5131-a-slow-workflow-replaced-a-newer-output.md) A slow workflow replaced an output that was made from a newer input
- [5132](../5132-a-workflow-that-moved-its-upload-stopped.md) A trigger's workflow that moved its upload stopped half-way
- [5133](../5133-a-deleted-upload-was-announced.md) A request after the commit was sent for a deleted upload
- [5134](../5134-a-revived-home-showed-doomed-sleepers-as-running.md) A revived home showed its doomed sleepers as running
- [5200](../5200-a-bug-looked-like-a-dead-node.md) A bug in the platform looked like a dead node
- [5203](../5203-a-send-waited-in-a-paused-node.md) A send that waited in a paused node wrote a second time
- [5204](../5204-a-forwarded-send-looked-new.md) A send that was passed to a peer looked new, however long it had been on its way
- [5213](../5213-a-call-for-a-delete-was-not-checked.md) A call for a delete could commit an output of a deleted photo
- [5303](../5303-metadata-of-edited-objects-filled-the-heap.md) One call killed a node with the metadata of the objects that it edited
- [5700](../5700-a-job-skipped-an-object-that-was-rolled-back.md) A job skipped an object that was rolled back
- [5701](../5701-a-deleted-upload-failed-for-good.md) A deleted upload failed for good
- [6700](../6700-a-slow-workflow-needs-no-bound.md) A slow workflow still replaced a newer output
