package dev.driftwood.store.lifecycle;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.MultipartId;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.BucketIds;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.shard.VersionAges;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.ExpireMultipart;
import dev.driftwood.store.wire.LifecycleRule;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.RestoreFences;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the leader of each shard apply the rules to the keys in its own table.
 *
 * <p><b>Why it deletes nothing wrongly.</b> No wall clock can hasten an {@link ExpiryTime}. A delete names the version that was judged, so it hits no later one.
 * Like an abort, it also names the state of the catalog that had the rule, and a change of rules returns only when every shard refuses earlier states. So however
 * long a delete is held up, it does not outlive its rule. Nothing depends on there being only one leader.
 */
public final class LifecycleEnforcer implements PeriodicTask.Round {
    public static final Duration INTERVAL = Duration.ofSeconds(15);

    private static final Logger log = LoggerFactory.getLogger(LifecycleEnforcer.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration PATIENCE_FOR_CLOCKS = Duration.ofSeconds(2);
    private static final int BATCH = 64;

    private final ShardClient shards;
    private final LifecycleSource source;
    private final MajorityClock time;
    private final MonotonicClock clock;

    /** The last row that each pass has dealt with, or nothing once it has ended. */
    private final Map<Pass, Optional<ByteString>> cursors = new HashMap<>();

    /** Objects come of age at midnight, or are left to the next if the shard's clock is behind. Other rules make another pass. */
    private record Pass(ShardId shard, String prefix, List<?> rules, Instant period) {}

    private record Batch(ShardId shard, ShardView.Versions rows, ShardState state) {
        long shardsClock() {
            return state.getClock();
        }
    }

    private interface Action {
        /** Returns whether nothing is left to do in the batch. */
        boolean applyTo(Batch batch) throws GroupFailure;
    }

    public LifecycleEnforcer(ShardClient shards, LifecycleSource source, MajorityClock time, MonotonicClock clock) {
        this.shards = shards;
        this.source = source;
        this.time = time;
        this.clock = clock;
    }

    @Override
    public void run() {
        List<ShardId> led = shards.here().stream().filter(shards::isLedHere).toList();
        List<BucketLifecycle> buckets = led.isEmpty() ? List.of() : source.recent(deadline());
        cursors.keySet().removeIf(pass -> buckets.isEmpty() || !led.contains(pass.shard()));
        if (!buckets.isEmpty()) {
            led.forEach(shard -> shards.readHere(shard, (_, context) -> context.roster())
                    .flatMap(members -> time.read(members, Deadline.after(clock, PATIENCE_FOR_CLOCKS)))
                    .ifPresent(now -> enforce(shard, buckets, now)));
        }
    }

    private void enforce(ShardId shard, List<BucketLifecycle> buckets, Instant now) {
        Instant today = now.truncatedTo(ChronoUnit.DAYS);
        var passes = new LinkedHashMap<Pass, Action>();
        var aborting = new ArrayList<Map.Entry<String, LifecycleRule>>();
        for (BucketLifecycle bucket : buckets) {
            for (LifecycleRule rule : bucket.rules()) {
                var pass = new Pass(shard, bucket.prefixOf(rule), List.of(rule), today);
                // Such a rule also covers what has been written since its last pass.
                boolean repeats = BucketLifecycle.hasDatePassed(rule, now);
                if (repeats) {
                    cursors.remove(pass, Optional.empty());
                }
                if (repeats
                        || rule.hasExpireAfterDays()
                        || rule.hasExpireNoncurrentAfterDays()
                        || rule.getExpireLoneDeleteMarkers()) {
                    passes.put(pass, batch -> expire(batch, bucket.bucket(), now));
                }
                if (rule.hasAbortAfterDays()) {
                    aborting.add(Map.entry(bucket.bucket(), rule));
                }
            }
        }
        if (!aborting.isEmpty()) {
            // An upload's parts are in other shards, which find in a later pass that it has ended.
            passes.put(
                    new Pass(shard, MultipartId.STORED_UNDER, aborting, now.truncatedTo(ChronoUnit.HOURS)),
                    batch -> abort(batch, now));
        }
        cursors.keySet().removeIf(pass -> pass.shard().equals(shard) && !passes.containsKey(pass));
        passes.forEach(this::advance);
    }

    /** A long pass goes on in the next round, so that it holds up no other. */
    private void advance(Pass pass, Action action) {
        Deadline turn = deadline();
        Optional<ByteString> cursor = cursors.getOrDefault(pass, Optional.of(ByteString.EMPTY));
        try {
            while (cursor.isPresent()
                    && !turn.hasPassed()
                    && !Thread.currentThread().isInterrupted()) {
                ByteString after = cursor.get();
                Optional<Batch> batch = shards.readHere(
                        pass.shard(),
                        (view, _) ->
                                new Batch(pass.shard(), view.versionsAfter(pass.prefix(), after, BATCH), view.state()));
                if (batch.isEmpty() || !action.applyTo(batch.get())) {
                    return;
                }
                cursor = batch.get().rows().lastSeen();
                cursors.put(pass, cursor);
            }
        } catch (GroupFailure | StoreException failure) {
            log.debug("Expiry in {} is left to the next round: {}", pass.shard(), failure.getMessage());
        }
    }

    private boolean expire(Batch batch, String bucket, Instant wall) throws GroupFailure {
        BucketLifecycle rules = source.current(bucket, deadline());
        var now = new ExpiryTime(wall, new VersionAges(batch.state()), readClockIfNeeded(rules, wall));
        var deletes = new ArrayList<Write.Builder>();
        for (ShardView.Kept kept : batch.rows().kept()) {
            String name = kept.name();
            Version version = kept.version();
            if (kept.isHead() && rules.expires(name, version, now)) {
                deletes.add(WriteCommands.deletionOf(name, version, batch.shardsClock()));
            } else if (!kept.isHead()
                    && shards.readHere(
                                    batch.shard(),
                                    (view, _) -> !onlySeemsAlone(name, version, rules, view)
                                            && rules.expiresFromHistory(
                                                    name, version, view.historyOf(name, rules.deepestLook()), now))
                            .orElse(false)) {
                deletes.add(WriteCommands.deletionForGoodOf(name, version, batch.shardsClock()));
            }
        }
        Function<Write.Builder, Notify> subscribers = source.subscribers(deadline());
        deletes.forEach(delete -> delete.setBucketId(rules.sighting().getId())
                .setAdmittedBy(rules.sighting().getSeenIn())
                .setVersioning(rules.versioning())
                .setNotify(subscribers.apply(delete))
                .setModifiedMillis(wall.toEpochMilli()));
        return send(batch.shard(), deletes);
    }

    /** A current delete marker may hide an object that is still only at the origin. */
    private static boolean onlySeemsAlone(String name, Version version, BucketLifecycle rules, ShardView view) {
        return version.getNoncurrentMillis() == 0
                && view.awaitsAnOldVersionFrom(rules.sighting().getSeenIn().getOrigin(), name);
    }

    private long readClockIfNeeded(BucketLifecycle bucket, Instant wall) {
        return bucket.rules().stream()
                        .anyMatch(rule -> rule.getDateOnShardsClock() > 0 && BucketLifecycle.hasDatePassed(rule, wall))
                ? shards.status(BucketLifecycle.clockOf(bucket.bucket()), deadline())
                        .clock()
                : 0;
    }

    private boolean abort(Batch batch, Instant wall) throws GroupFailure {
        var now = new ExpiryTime(wall, new VersionAges(batch.state()), 0);
        var deletes = new ArrayList<Write.Builder>();
        for (var stored : batch.rows().kept()) {
            MultipartId upload = MultipartId.parse(stored.name().substring(MultipartId.STORED_UNDER.length()));
            Version version = stored.version();
            String target = version.getUserMetadataMap().get(MultipartId.TARGET_NOTE);
            if (target != null) {
                BucketLifecycle rules = source.current(BucketIds.bucketOf(target), deadline());
                if (rules.aborts(target, version, now) && !sendAbort(upload, rules)) {
                    return false;
                }
            }
            if (shards.endOf(upload, deadline()).isPresent()) {
                deletes.add(WriteCommands.deletionOf(stored.name(), version, batch.shardsClock()));
            }
        }
        return send(batch.shard(), deletes);
    }

    private boolean sendAbort(MultipartId upload, BucketLifecycle rules) throws GroupFailure {
        var expiry = ExpireMultipart.newBuilder()
                .setUpload(WriteCommands.ticketOf(upload))
                .setAdmittedBy(rules.sighting().getSeenIn());
        Applied answer = shards.propose(
                upload.key(), Command.newBuilder().setExpireMultipart(expiry).build(), deadline());
        if (answer.hasUnfencedEra()) {
            var _ = shards.propose(upload.key(), fencesFor(answer.getUnfencedEra()), deadline());
        }
        return answer.hasResult();
    }

    private boolean send(ShardId shard, List<Write.Builder> deletes) throws GroupFailure {
        if (deletes.isEmpty()) {
            return true;
        }
        Command.Builder all = Command.newBuilder();
        deletes.forEach(delete ->
                all.getSeveralBuilder().addCommands(Command.newBuilder().setWrite(delete)));
        List<Applied> results = shards.propose(shard, all.build(), deadline()).getEachList();
        if (results.getFirst().hasUnfencedEra()) {
            var _ = shards.propose(shard, fencesFor(results.getFirst().getUnfencedEra()), deadline());
        }
        return results.stream().filter(Applied::hasResult).count() == deletes.size();
    }

    private Command fencesFor(int era) {
        var fences = RestoreFences.newBuilder().setEra(era).addAllLeast(source.latestFences(deadline()));
        return Command.newBuilder().setRestoreFences(fences).build();
    }

    private Deadline deadline() {
        return Deadline.after(clock, PATIENCE);
    }
}
