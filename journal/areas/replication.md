# Replication and membership

We build on Apache Ratis, [with a guard for each fault that we found in it](../22-ratis-behind-our-own-gate.md). Replacing it was weighed [once](../1704-what-ratis-costs.md) and [again](../3401-ratis-stays.md), and would gain a few percent. [A planner](../03-a-planner-places-replicas.md) places replicas, since hashing left one node with twice the mean.

The hardest problem is a disk that comes back as an old copy. [Other nodes remember how far it had got](../23-witnesses-and-vigils.md). Every shortcut lost a write: [doing without lost witnesses](../55-lost-witnesses-may-return.md), and [letting holders witness each other](../3400-holders-are-each-others-witnesses.md). So a write quorum [must answer](../94-one-witness-cannot-clear-a-disk.md),
[the node that starts is the one that waits](../92-running-nodes-come-first.md), and [some outages need an operator](../158-what-cannot-be-told-apart.md).

A cluster is [founded only on request](../1545-a-cluster-is-founded-only-on-request.md), and a shard that has lost its majority has [one procedure for its revival](../1546-one-procedure-for-a-revival.md). A shard [splits without moving a file](../47-a-shard-freezes-to-split.md), now also [by size and load](../3770-shards-split-by-size-and-load.md).
[Commands share an entry](../43-what-a-commit-costs.md), and what an entry still costs is [cold code](../3680-what-an-entry-costs-is-cold-code.md).

## Decisions

- [03](../03-a-planner-places-replicas.md) A planner places replicas, and the map lists them. Hashing, or a planner, to place replicas? A planner. Hashing left the fullest node with twice the mean.
- [04](../04-founding-takes-every-seed.md) Founding takes every seed. How is a second cluster never founded by mistake? Every seed must agree. Superseded by [1545](../1545-a-cluster-is-founded-only-on-request.md).
- [15](../15-what-an-idle-node-does.md) What an idle node spends its time on. Why does an idle node use CPU? Heartbeats. Groups now share them, and quiet ones send fewer.
- [19](../19-suspicion-is-free-and-loss-is-a-roll-call.md) Suspicion rides on calls, and loss comes from a roll call. Who decides that a node is down? Each caller for routing, and the map's leader for repair.
- [22](../22-ratis-behind-our-own-gate.md) Ratis runs over our own transport, behind a gate. Can Ratis be used as it comes? No. It lists each fault that we found, and our guard against it.
- [23](../23-witnesses-and-vigils.md) Witnesses, and how many must answer. How is an old copy of a disk found out? Other nodes remember how far it had got.
- [42](../42-six-hundred-nodes.md) Six hundred nodes. What breaks at 600 nodes? Not what we expected: the client, the search for leaders and the JIT.
- [43](../43-what-a-commit-costs.md) What a commit costs, and how many commands share one. How do commits get cheaper? Commands share an entry, and a busy node waits for more of them.
- [44](../44-quiet-groups-sleep.md) Quiet groups sleep. Why does an idle node use CPU? Heartbeats. Groups now share them, and quiet ones send fewer.
- [45](../45-which-waits-can-be-removed.md) Which waits can be removed, and two races that were real. Which outages must wait for an operator? Those that look exactly like a lost write.
- [47](../47-a-shard-freezes-to-split.md) A shard freezes to split. How does a shard split? It stops writes for a fifth of a second, and moves no file.
- [55](../55-lost-witnesses-may-return.md) The map cannot excuse a witness. May a node do without witnesses that were declared lost? No. They came back and cleared an old disk, and a test lost a write.
- [56](../56-damage-costs-one-replica.md) Damage costs one replica, and not the node. What should one damaged table cost? That replica, and no longer the whole node.
- [76](../76-witnesses-are-the-voters-of-two-shards.md) A disk's witnesses are the voters of two shards. How did one rack's loss stop the other racks? Witnesses had gathered in it. They became the voters of two shards, until 92.
- [92](../92-running-nodes-come-first.md) Running nodes come first. Who waits for witnesses: a running node in a cut, or a node that starts? The one that starts. A round needs two witnesses out of many, so halves keep running.
- [93](../93-a-flapping-node-steps-aside.md) A flapping node steps aside. Why did a flapping cut make bystanders late? The node kept its leads and was trusted again at once. Now it steps aside for 15 s.
- [94](../94-one-witness-cannot-clear-a-disk.md) One witness cannot clear a disk. May one witness clear a restarted disk? No longer. A write quorum must answer, and a late witness still refuses an old copy.
- [124](../124-batching-follows-the-scheduling-delay.md) Batching follows the scheduling delay. Does waiting for more commands still pay, and when should a node do it? Only for small calls, where it saves a fifth of the CPU. When messages wait for a thread.
- [1545](../1545-a-cluster-is-founded-only-on-request.md) A cluster is founded only on request
- [1546](../1546-one-procedure-for-a-revival.md) One procedure for a revival
- [1547](../1547-epochs-without-a-clock.md) Epochs without a clock
- [1556](../1556-liveness-does-not-wait-for-disks.md) Liveness does not wait for disks
- [1557](../1557-bytes-are-admitted-by-credit.md) Bytes are admitted by credit
- [1558](../1558-splits-roles-and-drains-ask-first.md) Splits, changes of role and drains ask first
- [1701](../1701-catching-up-costs-what-was-missed.md) Catching up costs what was missed
- [1702](../1702-a-replaced-disk-is-not-repaired-alone.md) A replaced disk is not repaired alone
- [1703](../1703-only-the-majority-asks-its-witnesses.md) Only the majority of a commit asks its witnesses
- [1704](../1704-what-ratis-costs.md) What Ratis costs
- [1825](../1825-a-format-rises-in-three-steps.md) A format rises in three steps
- [1861](../1861-busy-cores-share-rounds.md) A node whose cores are full shares its rounds of witnesses
- [1863](../1863-a-restart-and-an-election-wait-for-fewer-syncs.md) A restart, an election and a commit wait for fewer syncs
- [1923](../1923-what-grew-with-the-members.md) What grew with the members
- [2040](../2040-two-slow-disks.md) Two slow disks hold up only their own shards
- [2041](../2041-where-a-trivial-call-waits.md) Where a trivial call waits on small, busy nodes
- [3400](../3400-holders-are-each-others-witnesses.md) A shard's holders cannot be each other's witnesses
- [3401](../3401-ratis-stays.md) Ratis stays, again
- [3680](../3680-what-an-entry-costs-is-cold-code.md) What an entry costs is cold code, so only work that is left out or batched counts. What an entry costs is cold code.
- [3711](../3711-a-silent-node-costs-half-a-second.md) A silent node costs about half a second
- [3770](../3770-shards-split-by-size-and-load.md) Shards split by their size and their load
- [3771](../3771-a-sweep-remembers-which-shards-have-answered.md) A sweep remembers which shards have answered
- [3772](../3772-what-a-node-keeps-for-each-peer-and-shard.md) What a node keeps for each peer and each shard
- [6101](../6101-rounds-are-shared-only-near-capacity.md) Rounds of witnesses are shared only near capacity
- [6201](../6201-replicas-leave-a-slow-disk.md) Replicas leave a disk that stays slow

## Bugs

- [137](../137-certs-overwrote-the-key.md) `certs` overwrote the only `ca.key`
- [138](../138-a-partial-revival-said-nothing-changed.md) A revival that was partly done said that nothing had changed
- [140](../140-a-cut-tail-forgot-a-move.md) A replica whose tail was cut forgot a finished move
- [141](../141-a-late-append-forgot-a-move.md) A late copy of an append made a replica forget a move
- [142](../142-a-late-append-lowered-a-promise.md) A late append lowered what a replica told its witnesses
- [143](../143-a-late-snapshot-lowered-a-promise.md) A late snapshot could set a discarded replica's promise too low
- [144](../144-a-promotion-deadlocked.md) A restarted newcomer deadlocked as it was promoted
- [145](../145-a-newcomer-with-a-later-term.md) A newcomer that remembered a later term never joined
- [146](../146-a-change-of-members-never-ended.md) A change of members whose newcomer took nothing never ended
- [147](../147-a-fork-went-unnoticed.md) Replicas that had forked went unnoticed
- [150](../150-a-recent-copy-passed-without-a-reboot.md) A recent copy of a disk passed on a machine that had not rebooted
- [151](../151-a-recent-copy-passed-across-a-reboot.md) A recent copy of a disk passed across a reboot
- [152](../152-a-restart-erased-what-witnesses-knew.md) A restart erased what the witnesses knew
- [153](../153-a-backup-of-a-cluster-of-one.md) A backup from when the cluster had one node passed at any age
- [154](../154-a-whole-shard-waited-for-strangers.md) After a power cut, a shard with all its replicas up waited for other nodes
- [155](../155-witnesses-that-returned-did-not-count.md) Witnesses that had returned did not count
- [156](../156-trust-blocked-revive.md) After `trust`, `revive` failed for ever
- [157](../157-revivals-reused-versions.md) A revival used versions again, and a short log could force one
- [158](../158-what-cannot-be-told-apart.md) Histories that cannot be told apart from their opposites
- [170](../170-an-election-on-a-full-disk-erased-the-vote.md) An election on a full disk erased the vote
- [171](../171-a-candidate-on-a-full-disk-never-stood-again.md) A candidate on a full disk never stood again, and other refused writes stopped the node
- [172](../172-no-space-was-taken-for-damage.md) A disk without space was taken for a damaged one
- [173](../173-uploads-took-the-last-inode.md) Uploads took the last inode
- [174](../174-a-stray-file-discarded-an-identity.md) A stray file made a node discard its identity
- [175](../175-shards-were-given-to-a-node-without-room.md) A lost node's shards were given to a node without room
- [176](../176-a-full-holder-served-no-reads.md) One full disk and one stopped node failed every read
- [177](../177-a-read-at-a-stalled-disk-had-no-deadline.md) A read at a stalled disk had no deadline
- [178](../178-a-block-damaged-everywhere-blocked-repair.md) A block that was damaged everywhere blocked its shard's repair
- [179](../179-damage-in-one-chunk-was-never-mended.md) Damage in different blocks of one chunk was never mended
- [180](../180-deletes-of-absent-keys-used-up-the-reserve.md) Deletes of absent keys used up the reserve
- [181](../181-cold-downloads-were-broken-off.md) Short downloads from slow disks got 200 and were broken off
- [345](../345-a-replaced-voter-deleted-the-last-sound-copy.md) A replaced voter returned with the last sound copy of a block, and deleted it
- [346](../346-a-revival-was-taken-for-a-fork.md) A revival was taken for a fork, and stopped the last copy's node
- [347](../347-a-configuration-was-missed-while-it-was-put-back.md) A node could stop for a configuration that was just being put back
- [380](../380-a-returning-voter-did-not-wait-to-be-asked.md) A returning voter deleted the last sound block before it was asked for it
- [381](../381-a-backup-of-a-cluster-of-one-with-its-old-settings.md) A backup of a cluster of one was not caught if its settings were restored too
- [382](../382-a-sole-voter-showed-an-unwitnessed-write.md) A sole voter acted on an entry before it was witnessed
- [383](../383-a-file-with-a-lost-block-is-not-mended.md) A file that has lost a block for good is not mended elsewhere
- [384](../384-a-revived-shard-loses-its-fence.md) A revived shard can take a write to a deleted bucket
- [385](../385-a-reply-escapes-the-budget-for-clients.md) A reply could escape the budget for clients
- [386](../386-a-replica-that-lacks-entries-speaks-as-a-sound-peer.md) A replica that lacked entries spoke as a sound peer
- [387](../387-a-read-only-disk-stops-its-node.md) A read-only disk stops its node
- [400](../400-a-restored-witness-cleared-a-restored-node.md) A witness that was restored too cleared a restored node
- [401](../401-a-resumed-machine-counted-past-the-evidence.md) A machine that was resumed from a snapshot could count past the evidence
- [402](../402-two-restored-holders-need-a-revival.md) A shard needs a revival after two of its holders are restored
- [403](../403-a-boot-record-outlives-its-disk.md) A boot record outlives its disk
- [404](../404-a-copied-voter-still-confirmed-reads.md) A voter still confirmed reads after a copy of its disk had been started
- [415](../415-a-newcomer-overwrote-the-last-sound-block.md) A newcomer overwrote the last sound copy of a block
- [416](../416-a-disk-without-a-free-byte-elected-no-leader-that-served.md) A disk without a free byte elected no leader that could serve
- [417](../417-opening-a-file-at-a-stalled-disk-had-no-deadline.md) Opening a file at a stalled disk had no deadline
- [418](../418-a-retired-member-lost-its-files.md) A retired member's tables were kept, and its files deleted
- [520](../520-a-revival-put-an-object-into-the-next-bucket.md) A revival put a deleted bucket's object into the next bucket of that name
- [521](../521-a-revived-replica-confirmed-a-stale-read.md) A revived replica confirmed a stale read
- [522](../522-a-leader-refused-writes-by-old-news-of-disks.md) A leader refused writes by old news of its followers' disks
- [560](../560-a-copied-voter-read-on-with-a-peer-that-heard-nothing.md) A voter whose disk ran elsewhere confirmed reads with a peer that had heard nothing
- [600](../600-a-lost-block-set-off-repairs-without-end.md) A lost block set off repairs without end, and kept its shard at two replicas
- [620](../620-a-revival-destroyed-the-objects-of-a-lost-bucket.md) A revival destroyed the objects of a bucket whose creation was lost
- [630](../630-a-node-waited-for-witnesses-that-were-given-up.md) A node waited for witnesses that an operator had given up
- [631](../631-a-revived-replica-could-be-deleted.md) A revived replica could be deleted at the word of those that it had outlived
- [632](../632-two-more-hangs-of-a-closing-replica.md) Two more ways for a replica to hang as it closed
- [634](../634-half-received-states-filled-a-disk-for-good.md) Half-received states filled a disk for good
- [675](../675-a-replica-was-sent-snapshots-for-ever.md) A replica of a large shard was sent snapshots for ever
- [676](../676-settled-while-a-voter-was-of-no-use.md) The status said "settled" while a voter was of no use
- [685](../685-a-moved-node-was-never-reached-as-a-witness.md) A node at a new address was never reached as a witness
- [688](../688-a-later-map-founded-shards-empty.md) After a restore, a later map had shards founded empty (partly mended)
- [692](../692-a-revival-took-a-neighbour-for-a-child.md) A revival took a neighbour for a child, and stranded half a shard
- [700](../700-two-revivals-shared-an-era.md) Two revivals of one group shared an era. Two revivals of one group shared an era. Its fix is superseded by [1546](../1546-one-procedure-for-a-revival.md).
- [701](../701-a-deleted-object-showed-after-two-revivals.md) After two revivals, a deleted object showed in the next bucket of that name
- [702](../702-a-shard-whose-holders-had-all-retired-was-lost.md) A shard whose holders had all retired could not be revived
- [780](../780-a-voter-that-came-back-refused-to-vote.md) A voter that had left and come back refused to vote after a restart
- [781](../781-a-lost-newcomer-stopped-its-shard-for-good.md) A newcomer that was lost during its promotion stopped its shard for good
- [782](../782-a-dead-newcomer-stopped-a-small-clusters-uploads.md) A dead newcomer stopped the uploads of a cluster of one or two
- [783](../783-a-former-voter-kept-rebooted-nodes-waiting.md) A former voter that was asked back kept rebooted nodes waiting for ever
- [900](../900-function-versions-were-not-exact-in-javascript.md) After a revival, functions' versions were not exact in JavaScript
- [901](../901-a-full-set-of-notes-hid-saved-objects.md) A full set of deletion notes hid saved objects
- [902](../902-a-revival-passed-over-newer-copies.md) A revival from retired copies passed over newer ones
- [940](../940-a-former-sole-voter-led-an-empty-shard.md) A former sole voter that was asked back led an empty shard
- [941](../941-an-emptied-replica-waited-for-a-state-that-nobody-had.md) An emptied replica waited for a state that nobody could send
- [942](../942-a-shard-that-stopped-in-a-move-could-not-be-revived.md) A shard that stopped in the middle of a move could not be revived
- [943](../943-a-stall-put-off-the-collection-of-garbage.md) A stall put off the collection of garbage for fifty times as long
- [944](../944-a-short-segment-closed-its-replica-again-and-again.md) A segment that was shorter than its name closed its replica again and again
- [945](../945-a-replica-could-hang-as-it-closed.md) A replica could hang as it closed, and its node then stopped itself
- [1030](../1030-a-revival-chose-its-survivor-by-name.md) A revival chose its survivor by name
- [1031](../1031-a-failed-seal-could-delete-the-next-ones-chunks.md) A failed seal could delete the next one's chunks
- [1032](../1032-a-drain-counted-the-voters-of-one-shard.md) A drain counted the voters of one shard
- [1033](../1033-settled-while-a-compute-node-held-replicas.md) The status said "settled" while a compute node held replicas
- [1034](../1034-a-former-storage-node-waited-for-old-witnesses.md) A former storage node waited for its old witnesses
- [1060](../1060-revive-cleared-a-restored-disk.md) `revive` cleared a restored disk, and said that it had revived nothing
- [1061](../1061-a-moved-node-whose-address-was-taken.md) A moved node was never reached if another had taken its address
- [1100](../1100-a-revival-took-a-neighbour-for-a-child.md) A revival took a shard's neighbour for its child
- [1125](../1125-reviving-one-shard-cleared-an-old-copy-of-another.md) Reviving one shard cleared an old copy of another
- [1126](../1126-a-log-that-failed-during-a-long-append-hung.md) A log that failed during a long append hung
- [1127](../1127-a-nearly-full-disk-took-no-small-state.md) A nearly full disk took no small state
- [1140](../1140-a-revived-node-waits-after-a-restart.md) A revived node waits after a restart, and `trust` does not end that
- [1200](../1200-a-revival-kept-only-one-half-of-a-split.md) A revival kept the newest writes of only one half of a split
- [1201](../1201-revive-succeeded-and-left-a-group-down.md) `revive` succeeded and left a group down
- [1202](../1202-trust-did-not-help-a-sole-survivor.md) `trust` did not help a revived node that had restarted alone
- [1203](../1203-a-restore-undid-a-split.md) After a restore, a shard that was split off later stayed down (mended for splits, open for moves)
- [1204](../1204-a-survivor-that-had-missed-a-move-was-not-revived.md) A survivor that had missed a move was not revived, and a restored one used versions twice
- [1205](../1205-a-shard-was-revived-empty-beside-a-former-holder.md) A shard was revived empty, and a former holder then deleted its last copy
- [1206](../1206-a-child-was-revived-empty.md) A child was revived empty, on the node that had its keys
- [1261](../1261-a-witness-was-called-at-a-newcomer.md) Calls to a moved witness reached the newcomer at its old address
- [1262](../1262-a-kill-hid-that-a-node-had-been-a-compute-node.md) A kill hid that a node had been a compute node
- [1264](../1264-a-shard-without-a-leader-was-not-an-outage.md) A shard without a leader did not count as an outage
- [1265](../1265-the-status-gave-no-reason.md) The status was "not settled" and gave no reason
- [1266](../1266-an-empty-disk-cleared-a-restored-folder.md) An empty disk at its peer cleared a restored folder
- [1340](../1340-a-compute-node-kept-its-old-replicas-and-waited.md) A compute node that had kept its old replicas waited for ever
- [1350](../1350-a-child-was-revived-empty-after-its-parent-had-moved.md) A child was revived empty, because its parent carried on elsewhere
- [1370](../1370-a-revival-passed-over-a-former-holder.md) A revival passed over a former holder that had more. A revival passed over a former holder that had more. Its fix is superseded by [1546](../1546-one-procedure-for-a-revival.md).
- [1371](../1371-a-parent-overwrote-the-last-copy-of-its-child.md) A parent overwrote the last copy of its child (mended if the sleeper has the map). A parent overwrote the last copy of its child (mended if the sleeper has the map). Its fix is superseded by [1546](../1546-one-procedure-for-a-revival.md).
- [1400](../1400-damage-to-cold-rows-went-unnoticed.md) Damage to rows that nobody reads goes unnoticed (open)
- [1700](../1700-a-restored-parent-split-away-its-childs-keys.md) A restored parent split away its child's keys
- [1820](../1820-the-last-two-corners-that-lost-data.md) Two corners that still lost data
- [2010](../2010-a-disk-that-died-in-a-sync-never-returned.md) A disk that died in a sync never returned
- [2240](../2240-an-error-of-io-discarded-the-last-replicas.md) An error of I/O at a replica's opening discarded it, on every holder
- [2242](../2242-a-lone-node-went-back-in-silence.md) A lone node cut off saved writes, and served old values
- [2243](../2243-a-blob-files-header-was-not-checked.md) A flipped bit in a blob file's header spread to every replica
- [2244](../2244-scattered-damage-stopped-a-shard.md) One flipped bit on each of three disks stopped a shard
- [2245](../2245-passing-read-errors-stopped-shards.md) Read errors that passed stopped shards until a restart
- [2246](../2246-a-refused-write-wedged-its-node.md) A write that was refused during a long append wedged its node
- [2247](../2247-a-stalled-disk-took-every-carrier-thread.md) A stalled disk took every carrier thread
- [2249](../2249-a-silent-disk-kept-its-callers.md) A silent disk was given up, and kept every thread that had touched it
- [2250](../2250-a-closed-replica-passed-for-starting.md) A node with a closed replica said that it was starting
- [2251](../2251-revive-took-a-damaged-shard-for-a-new-one.md) `revive` took a damaged shard for one that had yet to begin
- [2253](../2253-a-tables-filter-was-not-checked.md) Damage to a table's filter passed every check
- [2280](../2280-a-lost-deletion-came-back.md) A deletion that a revival had lost came back
- [2287](../2287-init-on-empty-seeds.md) `init` on empty seeds founded a second cluster
- [2288](../2288-trust-was-the-advice-for-every-wait.md) `trust` was the advice for every wait
- [2289](../2289-a-record-said-succeeded-of-lost-writes.md) A record said `succeeded` of writes that a revival had lost
- [2400](../2400-v40-was-refused.md) Folders of format V40 were refused, and its log entries had other effects
- [2426](../2426-an-edited-list-of-seeds.md) An edited list of seeds voided the founding mark
- [2500](../2500-an-image-passed-for-a-power-cut.md) An image of the data's file system passed for a power cut
- [2501](../2501-a-returning-disk-ended-a-drain.md) A disk that came back ended its node's drain
- [2502](../2502-a-forgotten-node-was-drained.md) A node that was down and forgotten counted as drained
- [2506](../2506-restored-grants-were-collected.md) The grants of a restored function were collected after two hours
- [2507](../2507-a-new-member-erased-the-outside-counter.md) A new member erased the counter that would catch its predecessor's image
- [2512](../2512-a-job-acted-twice-after-a-revival.md) A job acted twice after a revival
- [2520](../2520-a-state-restores-its-own-pages.md) Damage that hid the same keys on every holder stopped their shard
- [2521](../2521-a-command-that-met-damage-stopped-its-shard.md) A command that met a damaged value stopped its shard
- [2522](../2522-a-lone-log-lost-its-later-writes.md) One flipped bit in a lone node's log cost all later writes
- [2523](../2523-one-bit-in-a-small-file-took-a-node.md) One flipped bit in a small file took a whole node
- [2524](../2524-a-revival-gave-up-too-much-for-damage.md) A revival gave up too much for a little damage
- [2526](../2526-the-last-waits-for-a-silent-disk.md) A silent disk could still hold an upload, the collector and the map
- [2527](../2527-a-disk-that-saved-nothing-kept-its-replicas.md) A disk that saved nothing kept its replicas
- [2550](../2550-a-revived-home-asks-every-shard.md) A revived home ran lost invocations again
- [2553](../2553-the-clock-orders-revivals-that-share-nothing.md) A revival from a banned disk gave lower versions (partly mended)
- [2860](../2860-a-trigger-acted-twice-after-a-revival.md) A trigger acted twice after a revival
- [2861](../2861-a-late-revival-missed-receipts.md) A late revival missed what calls had written
- [2862](../2862-banned-nodes-went-on-serving.md) Two banned nodes went on serving beside the revived one
- [2864](../2864-an-unreadable-counter-stopped-a-node.md) An unreadable `NAME.counter` kept its node from starting
- [2865](../2865-a-revival-salvages-a-damaged-copy.md) A revival gave up a newer copy for damage that an older one could mend (partly mended)
- [2890](../2890-a-lost-table-kept-its-state-closed.md) A lost table kept its whole state closed
- [2891](../2891-a-row-that-all-had-lost-stopped-the-shard.md) A row that all holders had lost stopped their shard
- [2892](../2892-a-power-cut-took-the-logs-parity.md) A power cut took the parity of a lone node's log
- [2893](../2893-a-damaged-leader-sent-its-state-in-vain.md) A damaged leader sent its state in vain, again and again
- [2894](../2894-room-to-settle-a-doubt.md) A disk without a free byte could not settle a write in doubt
- [2897](../2897-a-revival-used-a-state-without-its-table.md) A revival used a state that had lost a table
- [2968](../2968-receipts-of-a-damaged-home-expire.md) The receipts of a home that damage has stopped expire
- [2969](../2969-two-full-disks-elect-nobody.md) Two full disks elect no leader
- [3030](../3030-a-deposed-leaders-trial-stopped-its-node.md) A deposed leader's trial stopped its node
- [3031](../3031-a-job-acted-again-on-a-rewritten-object.md) A job acted again on an object that was rewritten after a revival
- [3060](../3060-receipts-wait-for-their-home.md) Receipts expired while damage had stopped their home
- [3061](../3061-a-full-disk-stands-last.md) Two full disks elected no leader
- [3063](../3063-a-banned-node-asked-too-few.md) A banned node asked only its neighbours
- [3066](../3066-a-deleted-object-stops-a-salvage.md) A deleted object stopped a salvage
- [3157](../3157-one-missed-roll-call-refused-a-revival.md) One missed roll call refused a revival
- [3159](../3159-full-disks-can-leave-a-shard-without-a-leader.md) Full disks can leave a shard without a leader
- [3220](../3220-a-mount-point-was-taken-for-a-new-disk.md) A mount point was taken for a new disk
- [3221](../3221-a-revival-chose-between-two-losses.md) A revival chose between two losses
- [3712](../3712-a-leader-among-full-disks.md) A leader among full disks never became ready
- [3931](../3931-a-full-disk-says-why-it-refuses.md) A full disk says why it refuses entries
- [5007](../5007-revive-left-a-shard-waiting.md) `revive` left a shard waiting for an entry that was lost
- [5008](../5008-ratis-never-answered-an-entry.md) Ratis never answered an entry that it applied as the lead ended
- [5009](../5009-a-read-was-judged-by-a-second-look.md) A failed read was judged by a second look
- [5300](../5300-a-returning-node-ran-out-of-memory.md) A returning node ran out of memory while it caught up
- [5301](../5301-replicas-filled-the-heap.md) Replicas filled the heap
- [5302](../5302-a-slow-disk-took-a-node-past-its-memory.md) A slow disk took a node past its memory
- [6800](../6800-a-leader-logged-commands-untried.md) A leader logged commands untried
- [6802](../6802-status-counted-a-shard-without-a-leader.md) `status` counted a shard without a leader
