package dev.driftwood.store.listing;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One shard's next objects, in a scan that visits the shards in the order of their hashes. It may be empty before the scan has ended.
 *
 * @param next empty once the scan has ended
 */
public record ScanPage(List<ObjectVersion> objects, Optional<Cursor> next) {
    /**
     * Where a scan goes on. It names hashes and not shards, so it stays valid when shards split or move.
     *
     * @param hashes those that are left
     * @param begun the first of those, in one run for each shard that the scan was in when it split. The runs' ends rise
     */
    public record Cursor(HashRange hashes, List<Progress> begun) {
        public Cursor {
            begun = List.copyOf(begun);
            if (!begun.stream().map(run -> new KeyHash(run.lastHash())).allMatch(hashes::contains)) {
                throw new IllegalArgumentException("a run is outside the hashes that are left");
            }
        }

        /** One of so many disjoint parts of a scan, counted from 0. */
        public static Cursor startOf(int part, int parts) {
            return new Cursor(new HashRange(boundary(part, parts), boundary(part + 1, parts) - 1), List.of());
        }

        private static long boundary(int part, int parts) {
            return Long.MIN_VALUE
                    + BigInteger.valueOf(part)
                            .shiftLeft(Long.SIZE)
                            .divide(BigInteger.valueOf(parts))
                            .longValue();
        }
    }

    /** Up to this hash, the keys up to and including this one have been returned. */
    public record Progress(long lastHash, String lastKey) {}

    static ScanPage read(
            ShardScanner scanner, ClusterMap map, Listing.Request request, Cursor cursor, Deadline deadline) {
        var first = new KeyHash(cursor.hashes().first());
        Progress from = cursor.begun().isEmpty()
                ? new Progress(cursor.hashes().last(), "")
                : cursor.begun().getFirst();
        Scan scan = ListingCodec.scanFor(request).toBuilder()
                .setAfter(request.bucket() + "/" + from.lastKey())
                .build();
        Scanned scanned = scanner.scan(first, scan, deadline);
        var read = new HashRange(
                first.value(),
                Math.min(
                        from.lastHash(),
                        Math.min(scanned.getLastHash(), map.rangeAround(first).last())));
        Listing listing = ListingCodec.listingOf(request.bucket(), scanned);
        List<Progress> begun = Stream.concat(
                        listing.next().map(key -> new Progress(read.last(), key)).stream(),
                        cursor.begun().stream().filter(run -> run.lastHash() > read.last()))
                .toList();
        Optional<HashRange> left = scanned.getMore()
                ? Optional.of(cursor.hashes())
                : cursor.hashes().above(read.last());
        return new ScanPage(
                listing.objects().stream()
                        .filter(object -> read.contains(object.name().hash()))
                        .toList(),
                left.map(hashes -> new Cursor(hashes, begun)));
    }
}
