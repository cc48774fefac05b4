package dev.driftwood.store.revival;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.BucketIds;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.OrphanedObjects;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.BucketSighting;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.RestoreFences;
import dev.driftwood.store.wire.Several;
import dev.driftwood.store.wire.Version;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the {@link OrphanedObjects} that a revival has left, where no client can find them. Each holder goes once through a shard
 * when it finds that shard, or the catalog, in a new era.
 *
 * <p><b>Why it is safe.</b> It deletes only what was deleted before, or has just been copied to a bucket of its own. The delete names
 * the version, so it hits no later one.
 *
 * <p><b>Why once is enough.</b> A pass begins by fencing the shard, so a node that still believes in a lost bucket adds nothing
 * behind it. An object that cannot be moved yet holds up no other, and has the pass repeated.
 */
final class OrphanCollector implements PeriodicTask.Round {
    private static final Logger log = LoggerFactory.getLogger(OrphanCollector.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int BATCH = 64;

    private final ShardClient shards;
    private final BucketIds buckets;
    private final BiPredicate<String, Version> recover;
    private final Map<ShardId, Cursor> cursors = new HashMap<>();

    /** The shards whose present pass has left an orphan behind. */
    private final Set<ShardId> unfinished = new HashSet<>();

    /**
     * @param eras those of the shard and of the catalog, added up, which rises whenever either does
     * @param after the last row that is done, or nothing once all are
     */
    private record Cursor(int eras, Optional<ByteString> after) {
        static final Cursor NEVER_REVIVED = new Cursor(0, Optional.empty());
    }

    private record Batch(ShardView.Versions suspects, long clock) {}

    /** @param recover copies an object whose bucket is lost, and returns whether it did */
    OrphanCollector(ShardClient shards, BucketIds buckets, BiPredicate<String, Version> recover) {
        this.recover = recover;
        this.shards = shards;
        this.buckets = buckets;
    }

    @Override
    public void run() {
        cursors.keySet().retainAll(shards.here());
        for (ShardId shard : shards.here()) {
            try {
                collectIn(shard);
            } catch (GroupFailure | StoreException failure) {
                log.debug("The orphans of {} are left to the next round: {}", shard, failure.getMessage());
            }
        }
    }

    private void collectIn(ShardId shard) throws GroupFailure {
        RecoveryEpoch catalogsEra = shards.epochOfCatalog();
        int eras = RecoveryEpoch.of(shards.appliedHere(shard)).number() + catalogsEra.number();
        Cursor cursor = cursors.getOrDefault(shard, Cursor.NEVER_REVIVED);
        if (cursor.eras() < eras) {
            Deadline deadline = Deadline.after(PATIENCE);
            var fences = RestoreFences.newBuilder().addAllLeast(buckets.revisionsSince(catalogsEra, deadline));
            var _ = shards.propose(
                    shard, Command.newBuilder().setRestoreFences(fences).build(), deadline);
            cursor = new Cursor(eras, Optional.of(ByteString.EMPTY));
        }
        while (cursor.after().isPresent() && !Thread.currentThread().isInterrupted()) {
            ByteString after = cursor.after().get();
            Optional<Batch> batch = shards.readHere(
                    shard,
                    (view, _) -> new Batch(
                            view.versionsAfter("", after, BATCH), view.state().getClock()));
            if (batch.isEmpty() || !deleteOrphans(shard, batch.get())) {
                return;
            }
            cursor = new Cursor(cursor.eras(), batch.get().suspects().lastSeen());
            cursors.put(shard, cursor);
        }
        if (cursor.after().isEmpty() && unfinished.remove(shard)) {
            cursors.remove(shard);
        }
    }

    private boolean recover(ShardId shard, String name, Version version) {
        try {
            return recover.test(name, version);
        } catch (StoreException failure) {
            log.debug("{} is left to the next pass: {}", name, failure.getMessage());
            unfinished.add(shard);
            return false;
        }
    }

    /** Returns whether none of them is left. */
    private boolean deleteOrphans(ShardId shard, Batch batch) throws GroupFailure {
        var sightings = new HashMap<String, BucketSighting>();
        Several.Builder deletes = Several.newBuilder();
        // The oldest of a key come first, so that their copies are in the same order.
        batch.suspects().kept().reversed().forEach(suspect -> {
            String name = suspect.name();
            Version version = suspect.version();
            if (version.getBucketId() == 0) {
                return;
            }
            BucketSighting bucket = sightings.computeIfAbsent(
                    BucketIds.bucketOf(name), each -> buckets.sight(each, Deadline.after(PATIENCE)));
            if (OrphanedObjects.isOfADeletedBucket(version, bucket)
                    || (OrphanedObjects.isHidden(version, bucket) && recover(shard, name, version))) {
                deletes.addCommands(
                        Command.newBuilder().setWrite(WriteCommands.deletionForGoodOf(name, version, batch.clock())));
            }
        });
        if (deletes.getCommandsCount() == 0) {
            return true;
        }
        Applied applied =
                shards.propose(shard, Command.newBuilder().setSeveral(deletes).build(), Deadline.after(PATIENCE));
        return applied.getEachList().stream().filter(Applied::hasResult).count() == deletes.getCommandsCount();
    }
}
