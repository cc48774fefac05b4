package dev.driftwood.store.upkeep;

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
import dev.driftwood.store.wire.Several;
import dev.driftwood.store.wire.Version;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the {@link OrphanedObjects} that a revival has left, where no client can find them. Each holder goes once through a shard
 * when it finds that shard, or the catalog, in a new era.
 *
 * <p><b>Why it is safe.</b> It deletes only what was deleted before, or has just been copied to a bucket of its own. The delete names
 * the version, so it hits no later one.
 */
final class OrphanCollector implements PeriodicTask.Round {
    private static final Logger log = LoggerFactory.getLogger(OrphanCollector.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final int BATCH = 64;

    private final ShardClient shards;
    private final BucketIds buckets;
    private final BiPredicate<String, Version> recover;
    private final Map<ShardId, Cursor> cursors = new HashMap<>();

    /** @param after the last row that is done, or nothing once all are */
    private record Cursor(RecoveryEpoch era, Optional<ByteString> after) {
        static final Cursor NEVER_REVIVED = new Cursor(new RecoveryEpoch(0), Optional.empty());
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
        // Every revival takes a later era than all before it, so the later of the two changes whenever either does.
        var era = new RecoveryEpoch(Math.max(
                RecoveryEpoch.of(shards.appliedHere(shard)).number(),
                shards.epochOfCatalog().number()));
        Cursor cursor = cursors.getOrDefault(shard, Cursor.NEVER_REVIVED);
        if (cursor.era().number() < era.number()) {
            cursor = new Cursor(era, Optional.of(ByteString.EMPTY));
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
            cursor = new Cursor(cursor.era(), batch.get().suspects().lastSeen());
            cursors.put(shard, cursor);
        }
    }

    /** Returns whether none of them is left. */
    private boolean deleteOrphans(ShardId shard, Batch batch) throws GroupFailure {
        var sightings = new HashMap<String, BucketSighting>();
        Several.Builder deletes = Several.newBuilder();
        batch.suspects().kept().forEach(suspect -> {
            String name = suspect.name();
            Version version = suspect.version();
            if (version.getBucketId() == 0) {
                return;
            }
            BucketSighting bucket = sightings.computeIfAbsent(
                    BucketIds.bucketOf(name), each -> buckets.sight(each, Deadline.after(PATIENCE)));
            if (OrphanedObjects.isOfADeletedBucket(version, bucket)
                    || (OrphanedObjects.isHidden(version, bucket) && recover.test(name, version))) {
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
