package dev.driftwood.store.listing;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.peer.ShardSweep;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.SegmentRevision;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Looks for any object of a bucket. Each shard answers for itself, so one that is down takes nothing from what the others have shown. */
public record BucketEmptinessCheck(Listings.Node node) {
    /** @param unchecked the shards that did not answer. It means nothing once an object has been found */
    public record Result(boolean foundAnObject, List<HashRange> unchecked) {}

    public List<HashRange> allShards() {
        return node.shards().ranges();
    }

    /** Holds up no writer, and so cannot show that the bucket stays empty. */
    public boolean findsAnObject(String bucket, Deadline deadline) {
        return search(node.scanner(), bucket, allShards(), deadline).foundAnObject();
    }

    /** Each shard first refuses the writes that an earlier revision admitted, and waits for the rows that could still become objects. */
    public Result behindFence(String bucket, SegmentRevision fence, List<HashRange> shards, Deadline deadline) {
        return search(node.scannerBehind(fence), bucket, shards, deadline);
    }

    private static Result search(ShardScanner scanner, String bucket, List<HashRange> shards, Deadline deadline) {
        Scan any = Scan.newBuilder()
                .setPrefix(bucket + "/")
                .setLimit(1)
                .setWithHistory(true)
                .build();
        var found = new AtomicBoolean();
        List<HashRange> unchecked = ShardSweep.asFarAsPossible(shards, () -> deadline, (hashes, until) -> {
            if (!found.get()
                    && ScatterScan.run(scanner, List.of(hashes), any, until).getEntriesCount() > 0) {
                found.set(true);
            }
            return hashes.last();
        });
        return new Result(found.get(), unchecked);
    }
}
