package dev.driftwood.store.read;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.Scanned;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lists within a budget. How long the names are is known only once they arrive, so a listing starts with room for usual ones.
 * If it outgrows that, it starts again with room for the longest: waiting for more while holding some could deadlock.
 */
public final class BudgetedLister {
    private static final long USUAL_BYTES = 1 << 20;
    private static final long MOST_BYTES = 8 << 20;

    /** A reply, its entries once they are parsed, and the page that is made of them. */
    private static final int MEMORY_PER_BYTE = 3;

    private final ListingPageBuilder.Source source;
    private final Budget memory;

    private static final class Outgrown extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    public BudgetedLister(ListingPageBuilder.Source source, long memoryBytes) {
        this.source = source;
        this.memory = new Budget("listings", Math.max(USUAL_BYTES, memoryBytes));
    }

    public Listing list(List<HashRange> shards, Listing.Request request, Deadline deadline) {
        var received = new AtomicLong();
        ListingPageBuilder.Source metered = (hash, scan, until) -> {
            Scanned scanned = source.scan(hash, scan, until);
            if (received.addAndGet(scanned.getSerializedSize()) * MEMORY_PER_BYTE > USUAL_BYTES) {
                throw new Outgrown();
            }
            return scanned;
        };
        try (var _ = reserve(USUAL_BYTES, deadline)) {
            return ListingPageBuilder.list(metered, shards, request, deadline);
        } catch (Outgrown _) {
            try (var _ = reserve(Math.min(MOST_BYTES, memory.capacityBytes()), deadline)) {
                return ListingPageBuilder.list(source, shards, request, deadline);
            }
        }
    }

    private Budget.Lease reserve(long bytes, Deadline deadline) {
        return memory.take(bytes, deadline)
                .orElseThrow(() -> new StoreException.Unavailable("this node has too many listings under way", null));
    }
}
