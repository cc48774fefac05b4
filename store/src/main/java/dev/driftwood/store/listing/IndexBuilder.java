package dev.driftwood.store.listing;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.store.index.BucketIndexes;
import dev.driftwood.store.index.NameIndex;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.wire.IndexRecord;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import java.time.Duration;
import java.util.List;

/** Adds the objects that are older than an index to it. The leader of the map's group runs it, and two at once do no harm. */
final class IndexBuilder {
    /** A step asks each shard up to twice. */
    static final Duration PATIENCE = GroupCalls.TIME_TO_OUTLAST_A_RESTART.multipliedBy(2);

    /** After this long, progress is saved and the next index has its turn. */
    private static final Duration TURN = Duration.ofSeconds(20);

    private final BucketIndexes indexes;
    private final ShardClient shards;
    private final ShardScanner settledScanner;
    private final int namesAtOnce;
    private final MonotonicClock clock;

    /** @param settledScanner waits for the rows that were staged before it began */
    IndexBuilder(
            BucketIndexes indexes,
            ShardClient shards,
            ShardScanner settledScanner,
            int namesAtOnce,
            MonotonicClock clock) {
        this.indexes = indexes;
        this.shards = shards;
        this.settledScanner = settledScanner;
        this.namesAtOnce = namesAtOnce;
        this.clock = clock;
    }

    void takeTurn(NameIndex index) {
        IndexRecord.Builder progress = index.record().toBuilder();
        if (progress.getBuiltThrough().isEmpty()) {
            // A fence must be published first, or a writer that it refuses might find no later revision.
            indexes.replace(index, index.record(), patience());
            shards.fence(indexes.revisionThatMade(index), patience());
        }
        Deadline turn = Deadline.after(clock, TURN);
        while (progress.getState() == IndexRecord.State.BUILDING && !turn.hasPassed()) {
            Scan scan = Scan.newBuilder()
                    .setPrefix(index.bucket() + "/")
                    .setAfterBytes(progress.getBuiltThrough())
                    .setLimit(namesAtOnce)
                    .setWithHistory(true)
                    .build();
            Scanned scanned = ScatterScan.run(settledScanner, shards.ranges(), scan, patience());
            List<ByteString> names = scanned.getEntriesList().stream()
                    .map(Scanned.Entry::getName)
                    .toList();
            index.add(names, 0, patience());
            if (scanned.getMore()) {
                progress.setBuiltThrough(names.getLast());
            } else {
                progress.clearBuiltThrough().setState(IndexRecord.State.READY);
            }
        }
        indexes.replace(index, progress.build(), patience());
    }

    private Deadline patience() {
        return Deadline.after(clock, PATIENCE);
    }
}
