package dev.driftwood.store.listing;

import static dev.driftwood.store.shard.ShardView.ORDER;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.peer.ShardSweep;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Scans without an index. Keys hash to shards, so it asks every shard, but only for a little more than its fair share of the entries.
 * Those that may have more to add are asked once more, for all that can still fit. So it costs two queries a shard, or a few more if
 * names are long, and the memory of its result and a few replies, however many shards there are.
 */
public final class ScatterScan {
    private static final int SPARE_ENTRIES = 4;

    /** A shard's share is a Poisson variable, and hardly ever exceeds its mean by so many standard deviations. */
    private static final int SPARE_DEVIATIONS = 3;

    private final ShardScanner scanner;
    private final Scan request;

    /** The least entries seen so far. One more than the limit tells that there are more. */
    private final NavigableMap<ByteString, Scanned.Entry> least = new TreeMap<>(ORDER);

    private final List<Cursor> unfinished = new ArrayList<>();

    private long droppedDeleteMillis;

    private record Cursor(HashRange range, ByteString after) {}

    private ScatterScan(ShardScanner scanner, Scan request) {
        this.scanner = scanner;
        this.request = request;
    }

    public static Listing list(
            ShardScanner scanner, List<HashRange> shards, Listing.Request request, Deadline deadline) {
        return ListingCodec.listingOf(request.bucket(), run(scanner, shards, ListingCodec.scanFor(request), deadline));
    }

    /** Lists nothing. The scanner meets every row that is staged under the prefix, which begins with its bucket. */
    public static void meetStagedRows(ShardScanner scanner, List<HashRange> shards, String prefix, Deadline deadline) {
        var _ = run(
                scanner,
                shards,
                Scan.newBuilder().setPrefix(prefix).setOnlyStaged(true).build(),
                deadline);
    }

    static Scanned run(ShardScanner scanner, List<HashRange> shards, Scan request, Deadline deadline) {
        return new ScatterScan(scanner, request).gather(shards, deadline);
    }

    private Scanned gather(List<HashRange> shards, Deadline deadline) {
        shards.forEach(shard -> unfinished.add(new Cursor(shard, request.getAfterBytes())));
        int whole = request.getLimit() + 1;
        double mean = (double) request.getLimit() / Math.max(1, shards.size());
        // There is a third round only for long names.
        for (int share = (int) (mean + SPARE_DEVIATIONS * Math.sqrt(mean)) + SPARE_ENTRIES;
                !unfinished.isEmpty();
                share = whole) {
            askUnfinished(Math.min(share, whole), deadline);
        }
        boolean more = isFull();
        if (more) {
            least.pollLastEntry();
        }
        return Scanned.newBuilder()
                .addAllEntries(least.values())
                .setMore(more)
                .setDroppedDeleteMillis(droppedDeleteMillis)
                .build();
    }

    private void askUnfinished(int limit, Deadline deadline) {
        Scan scan = request.toBuilder()
                .setBefore(isFull() ? least.lastKey() : ByteString.EMPTY)
                .setLimit(limit)
                .build();
        var afters = new TreeMap<Long, ByteString>();
        unfinished.forEach(cursor -> afters.put(cursor.range().first(), cursor.after()));
        List<HashRange> shards = unfinished.stream().map(Cursor::range).toList();
        unfinished.clear();
        ShardSweep.wholly(shards, () -> deadline, (hashes, until) -> {
            ByteString after = afters.floorEntry(hashes.first()).getValue();
            Scanned reply = scanner.scan(
                    new KeyHash(hashes.first()),
                    scan.toBuilder().setAfterBytes(after).build(),
                    until);
            merge(new HashRange(hashes.first(), Math.min(hashes.last(), reply.getLastHash())), reply);
            return reply.getLastHash();
        });
        unfinished.removeIf(cursor -> isFull() && ORDER.compare(cursor.after(), least.lastKey()) >= 0);
    }

    private synchronized void merge(HashRange answered, Scanned reply) {
        for (Scanned.Entry entry : reply.getEntriesList()) {
            least.put(entry.getName(), entry);
            if (least.size() > request.getLimit() + 1) {
                least.pollLastEntry();
            }
        }
        droppedDeleteMillis = Math.max(droppedDeleteMillis, reply.getDroppedDeleteMillis());
        if (reply.getMore()) {
            unfinished.add(new Cursor(answered, reply.getEntriesList().getLast().getName()));
        }
    }

    private boolean isFull() {
        return least.size() > request.getLimit();
    }
}
