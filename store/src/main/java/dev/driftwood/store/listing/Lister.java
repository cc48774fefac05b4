package dev.driftwood.store.listing;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.index.NameIndex;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Makes the pages of listings within a budget. How long the names are is known only once they arrive, so a listing starts with room for
 * usual ones. If it outgrows that, it starts again with room for the longest: waiting for more while holding some could deadlock.
 *
 * <p>A query costs as much as dozens of the entries that it returns. So a walk through many shards fetches several pages at once, and more
 * of them each time, which keeps the waste small if it stops early. Thread-safe.
 */
final class Lister {
    static final long USUAL_BYTES = 1 << 20;
    private static final long MOST_BYTES = 8 << 20;

    /** A reply, its entries once they are parsed, and the page that is made of them. */
    private static final int MEMORY_PER_BYTE = 3;

    private static final int USUAL_MEMORY_PER_ENTRY = 512;
    private static final int ENTRIES_WORTH_A_QUERY = 160;
    private static final int READ_AHEAD_GROWTH = 4;

    private final ShardScanner scanner;
    private final Supplier<ClusterMap> maps;
    private final Function<String, Optional<NameIndex>> indexFor;
    private final Consumer<ByteString> onDeadName;
    private final PrefetchedPages prefetched;
    private final Budget memory;
    private final Budget memoryForReadAhead;

    private static final class Outgrown extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    Lister(
            ShardScanner scanner,
            Supplier<ClusterMap> maps,
            Function<String, Optional<NameIndex>> indexFor,
            Consumer<ByteString> onDeadName,
            PrefetchedPages prefetched,
            long memoryBytes) {
        this.scanner = scanner;
        this.maps = maps;
        this.indexFor = indexFor;
        this.onDeadName = onDeadName;
        this.prefetched = prefetched;
        this.memory = new Budget("listings", Math.max(USUAL_BYTES, memoryBytes));
        // Walks that were abandoned hold their memory for a while, and must leave room for any single page.
        this.memoryForReadAhead =
                memory.part("listings' read-ahead", Math.clamp(memoryBytes - MOST_BYTES, 0, memoryBytes / 2));
    }

    Listing list(Listing.Request request, Deadline deadline) {
        Scan page = ListingCodec.scanFor(request);
        Scanned scanned = request.walk() == Listing.NO_WALK || request.limit() == 0
                ? withinBudget(metered -> scan(metered, page, deadline), deadline)
                : continueWalk(request.walk(), page, deadline);
        return ListingCodec.listingOf(request.bucket(), scanned);
    }

    /** One page, through another scanner than its own. */
    Listing listThrough(ShardScanner through, Listing.Request request, Deadline deadline) {
        Scan page = ListingCodec.scanFor(request);
        return ListingCodec.listingOf(
                request.bucket(), withinBudget(through, metered -> scan(metered, page, deadline), deadline));
    }

    Listing listSome(ShardScanner through, Listing.Request request, Predicate<KeyHash> isAsked, Deadline deadline) {
        List<HashRange> asked = maps.get().ranges().stream()
                .filter(shard -> isAsked.test(new KeyHash(shard.first())))
                .toList();
        return withinBudget(through, metered -> ScatterScan.list(metered, asked, request, deadline), deadline);
    }

    <T> T withinBudget(Function<ShardScanner, T> scan, Deadline deadline) {
        return withinBudget(scanner, scan, deadline);
    }

    private <T> T withinBudget(ShardScanner through, Function<ShardScanner, T> scan, Deadline deadline) {
        try (var _ = reserve(USUAL_BYTES, deadline)) {
            return scan.apply(limitedTo(USUAL_BYTES, through));
        } catch (Outgrown _) {
            try (var _ = reserve(Math.min(MOST_BYTES, memory.capacityBytes()), deadline)) {
                return scan.apply(through);
            }
        }
    }

    private Scanned continueWalk(long walk, Scan page, Deadline deadline) {
        Optional<PrefetchedPages.Window> left = prefetched.take(walk, page);
        if (left.filter(window ->
                        !window.entries().isEmpty() && !window.expiry().hasPassed())
                .isPresent()) {
            return prefetched.nextPage(walk, page, left.get());
        }
        left.ifPresent(window -> window.memory().close());
        // Every shard may have every common prefix, so fetching more of those at once saves nothing.
        int pages = page.getDelimiter().isEmpty()
                ? Math.min(
                        READ_AHEAD_GROWTH
                                * left.map(PrefetchedPages.Window::pages).orElse(1),
                        entriesWorthAScatter() / Listing.MAX_ENTRIES)
                : 1;
        return fetchWindow(page, pages, deadline)
                .map(window -> prefetched.nextPage(walk, page, window))
                .orElseGet(() -> withinBudget(metered -> scan(metered, page, deadline), deadline));
    }

    /** Returns nothing unless there is memory for several pages. */
    private Optional<PrefetchedPages.Window> fetchWindow(Scan page, int mostPages, Deadline deadline) {
        for (long pageBytes = (long) page.getLimit() * USUAL_MEMORY_PER_ENTRY; ; pageBytes *= READ_AHEAD_GROWTH) {
            long free = memoryForReadAhead.capacityBytes() - memoryForReadAhead.usedBytes() - USUAL_BYTES;
            int pages = (int) Math.min(mostPages, free / pageBytes);
            long bytes = USUAL_BYTES + pages * pageBytes;
            Optional<Budget.Lease> lease = pages > 1 ? memoryForReadAhead.tryTake(bytes) : Optional.empty();
            if (lease.isEmpty()) {
                return Optional.empty();
            }
            Scan several = page.toBuilder().setLimit(pages * page.getLimit()).build();
            try {
                // With an index, a later page may need a shard that is down, and that this one can do without.
                int tries = indexFor.apply(page.getPrefix()).isPresent() ? 3 : 1;
                Scanned scanned = scan(
                        limitedTo(bytes, scanner),
                        several,
                        deadline.atMost(deadline.remaining().dividedBy(tries)));
                return Optional.of(prefetched.windowOf(scanned, pages, lease.get()));
            } catch (RuntimeException failure) {
                lease.get().close();
                if (failure instanceof StoreException.Unavailable) {
                    return Optional.empty();
                }
                if (!(failure instanceof Outgrown)) {
                    throw failure;
                }
            }
        }
    }

    private Scanned scan(ShardScanner metered, Scan scan, Deadline deadline) {
        if (scan.getLimit() == 0) {
            return Scanned.getDefaultInstance();
        }
        var check = new ObjectExistenceCheck(metered, maps.get()::shardFor);
        return indexFor.apply(scan.getPrefix())
                .flatMap(index -> new IndexedScan(
                                index, check, scan.getLimit() + entriesWorthAScatter(), onDeadName, deadline)
                        .run(scan))
                .orElseGet(() -> ScatterScan.run(metered, maps.get().ranges(), scan, deadline));
    }

    private int entriesWorthAScatter() {
        return maps.get().shards().size() * ENTRIES_WORTH_A_QUERY;
    }

    private static ShardScanner limitedTo(long memoryBytes, ShardScanner scanner) {
        var received = new AtomicLong();
        return (hash, scan, deadline) -> {
            Scanned scanned = scanner.scan(hash, scan, deadline);
            if (received.addAndGet(scanned.getSerializedSize()) * MEMORY_PER_BYTE > memoryBytes) {
                throw new Outgrown();
            }
            return scanned;
        };
    }

    private Budget.Lease reserve(long bytes, Deadline deadline) {
        return memory.take(bytes, deadline)
                .orElseThrow(() -> new StoreException.Unavailable("this node has too many listings under way", null));
    }
}
