package dev.driftwood.store;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.Messages;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.lifecycle.BucketLifecycle;
import dev.driftwood.store.lifecycle.LifecycleSource;
import dev.driftwood.store.outbox.Subscriptions;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.VersionAges;
import dev.driftwood.store.wire.LifecycleRule;
import dev.driftwood.store.wire.LifecycleRules;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Write;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Keeps each bucket's lifecycle rules as one of its {@link BucketSettings}. */
public record BucketLifecycles(Catalog catalog, ShardClient shards, InstantSource wallClock)
        implements LifecycleSource {
    public static final String SETTING = "lifecycle";

    /** Returns false if there is no such bucket, and otherwise once no shard would apply a delete that the old rules ordered. */
    boolean set(String bucket, Optional<LifecycleRules> rules, Deadline deadline) {
        Optional<ByteString> value =
                rules.map(given -> withCountdowns(bucket, given, deadline).toByteString());
        return new BucketSettings(catalog).setAndFence(bucket, SETTING, _ -> value, shards, (_, _) -> {}, deadline);
    }

    /** A date that the bucket has already keeps its countdown, so that a repeat stores the same bytes. */
    private LifecycleRules withCountdowns(String bucket, LifecycleRules given, Deadline deadline) {
        var countdowns = new HashMap<Long, Long>();
        current(bucket, deadline).rules().stream()
                .filter(rule -> rule.getDateOnShardsClock() > 0)
                .forEach(rule -> countdowns.put(rule.getExpireAtMillis(), rule.getDateOnShardsClock()));
        LifecycleRules.Builder rules = given.toBuilder();
        for (LifecycleRule.Builder rule : rules.getRulesBuilderList()) {
            if (rule.getIsEnabled() && rule.hasExpireAtMillis()) {
                rule.setDateOnShardsClock(countdowns.computeIfAbsent(
                        rule.getExpireAtMillis(), date -> onShardsClock(bucket, date, deadline)));
            }
        }
        return rules.build();
    }

    private long onShardsClock(String bucket, long dateMillis, Deadline deadline) {
        var key = BucketLifecycle.clockOf(bucket);
        long leftMillis = dateMillis - wallClock.millis();
        return leftMillis <= 0
                ? 0
                : shards.status(key, deadline).clock() + leftMillis + VersionAges.LONGEST_TICK.toMillis();
    }

    @Override
    public List<BucketLifecycle> recent(Deadline deadline) {
        catalog.renewIfQuick(deadline);
        CatalogSnapshot snapshot = catalog.lastKnown();
        return snapshot.list(BucketEntries.BUCKETS).stream()
                .map(entry -> in(snapshot, entry.name()))
                .filter(lifecycle -> !lifecycle.rules().isEmpty())
                .toList();
    }

    @Override
    public BucketLifecycle current(String bucket, Deadline deadline) {
        return in(catalog.leased().orElseGet(() -> catalog.latest(deadline)), bucket);
    }

    @Override
    public List<SegmentRevision> latestFences(Deadline deadline) {
        return catalog.latest(deadline).revisions();
    }

    @Override
    public Function<Write.Builder, Notify> subscribers(Deadline deadline) {
        CatalogSnapshot snapshot = catalog.leased().orElseGet(() -> catalog.latest(deadline));
        var subscriptions = new Subscriptions();
        return delete -> Notify.newBuilder()
                .addAllSubscriptions(subscriptions.matching(snapshot, delete.getName(), true))
                .addAllIfReinstated(
                        delete.hasVersionId() ? subscriptions.matching(snapshot, delete.getName(), false) : List.of())
                .build();
    }

    private static BucketLifecycle in(CatalogSnapshot snapshot, String bucket) {
        ByteString stored = BucketEntries.liveIn(snapshot, bucket)
                .map(entry -> entry.value().getSettingsMap().get(SETTING))
                .orElse(ByteString.EMPTY);
        return new BucketLifecycle(
                bucket,
                BucketEntries.sightIn(snapshot, bucket),
                BucketVersioning.in(snapshot, bucket),
                Messages.parse(LifecycleRules.parser(), stored).getRulesList().stream()
                        .filter(LifecycleRule::getIsEnabled)
                        .toList());
    }
}
