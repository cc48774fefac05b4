package dev.driftwood.store.upkeep;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.peer.BucketIds;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.ShardView;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;

/** Adds up the bytes of each bucket, and of the kept deletes, in the shards that this node leads. It counts in small slices of time, so that writes pay nothing. */
public final class BucketUsageMeter implements PeriodicTask.Round {
    public static final String METRIC = "driftwood.bucket.bytes";
    public static final Duration INTERVAL = Duration.ofSeconds(10);

    private static final Duration SLICE = Duration.ofMillis(20);
    private static final int BATCH = 256;

    /** Kept deletes are counted under a name that no bucket can have. */
    private static final String DELETED = "";

    private final AtomicLong deletedBytes = new AtomicLong();
    private final ShardClient shards;
    private final MonotonicClock clock;
    private final MultiGauge gauge;

    /** The shard whose turn is next comes first. */
    private final SequencedMap<ShardId, Count> counts = new LinkedHashMap<>();

    private static final class Count {
        Map<String, Long> whole = Map.of();
        final Map<String, Long> soFar = new HashMap<>();
        ByteString after = ByteString.EMPTY;
        long begunAtIndex = -1;
    }

    public BucketUsageMeter(ShardClient shards, MonotonicClock clock, MeterRegistry meters) {
        this.shards = shards;
        this.clock = clock;
        this.gauge = MultiGauge.builder(METRIC)
                .description("Of all versions in the shards that this node leads, as last counted")
                .register(meters);
        Gauge.builder("driftwood.store.deleted.bytes", deletedBytes::get)
                .description("Of the deleted objects that are kept in the shards that this node leads, as last counted")
                .register(meters);
        publish();
    }

    @Override
    public void run() {
        List<ShardId> led = shards.here().stream().filter(shards::isLedHere).toList();
        counts.keySet().retainAll(led);
        led.forEach(shard -> counts.computeIfAbsent(shard, _ -> new Count()));
        Deadline slice = Deadline.after(clock, SLICE);
        for (int i = 0; i < led.size() && !slice.hasPassed(); i++) {
            var next = counts.firstEntry();
            counts.putLast(next.getKey(), next.getValue());
            advance(next.getKey(), next.getValue(), slice);
        }
        publish();
    }

    private void advance(ShardId shard, Count count, Deadline slice) {
        if (count.after.isEmpty()) {
            if (count.begunAtIndex == shards.appliedHere(shard)) {
                return;
            }
            count.begunAtIndex = shards.appliedHere(shard);
        }
        do {
            ShardView.Versions batch = shards.readHere(
                            shard, (view, _) -> view.versionsAndDeletesAfter(count.after, BATCH))
                    .orElse(new ShardView.Versions(List.of(), Optional.empty()));
            batch.kept()
                    .forEach(kept -> count.soFar.merge(
                            kept.isDeleted() ? DELETED : BucketIds.bucketOf(kept.name()),
                            kept.version().getSize(),
                            Long::sum));
            count.after = batch.lastSeen().orElse(ByteString.EMPTY);
        } while (!count.after.isEmpty() && !slice.hasPassed());
        if (count.after.isEmpty()) {
            count.whole = Map.copyOf(count.soFar);
            count.soFar.clear();
        }
    }

    private void publish() {
        var bytes = new HashMap<>(Map.of(ObjectName.SYSTEM_BUCKET, 0L));
        counts.values().forEach(count -> count.whole.forEach((bucket, size) -> bytes.merge(bucket, size, Long::sum)));
        deletedBytes.set(bytes.getOrDefault(DELETED, 0L));
        bytes.remove(DELETED);
        gauge.register(
                bytes.entrySet().stream()
                        .<MultiGauge.Row<?>>map(
                                bucket -> MultiGauge.Row.of(Tags.of("bucket", bucket.getKey()), bucket.getValue()))
                        .toList(),
                true);
    }
}
