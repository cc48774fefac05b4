package dev.driftwood.store.listing;

import dev.driftwood.base.Concurrently;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.peer.ShardSweep;
import dev.driftwood.store.wire.DeletedKeys;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import dev.driftwood.store.wire.ShardMoment;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Lists on both sides of one moment, and tells what has been deleted around it. For one caller.
 *
 * <p><b>Why that shows the keys at the moment.</b> A page is read from many shards, each at another time. But a key that was listed
 * before the moment, and has not been deleted since, was there at the moment. And one that was there at the moment is listed after
 * it, or has been deleted since.
 */
public final class ListingDeletionWatch implements PageSource {
    /** A shard as it is between two splits or revivals. */
    private record Stretch(ShardId shard, ShardMoment start) {}

    private record Visit(KeyHash hash, ShardMoment moment) {}

    private final Listings.Node node;
    private final Lister lister;
    private final BiConsumer<String, Deadline> beforeListing;
    private final UnaryOperator<Pages> withOrigins;
    private final ShardScanner scanner;
    private final Map<Stretch, Visit> firstVisits = new ConcurrentHashMap<>();
    private volatile boolean mustGiveWay;
    private int visitedBeforeTheMoment;

    /** @param beforeListing is given the bucket */
    ListingDeletionWatch(
            Listings.Node node,
            Lister lister,
            Optional<Transaction> own,
            BiConsumer<String, Deadline> beforeListing,
            UnaryOperator<Pages> withOrigins) {
        this.withOrigins = withOrigins;
        this.node = node;
        this.lister = lister;
        this.beforeListing = beforeListing;
        scanner = own.map(transaction -> node.scannerFor(transaction, () -> mustGiveWay = true))
                .orElseGet(node::scanner);
    }

    @Override
    public Listing list(Listing.Request request, Deadline deadline) {
        beforeListing.accept(request.bucket(), deadline);
        return withOrigins
                .apply((page, until) -> lister.listThrough(this::scan, page, until))
                .list(request, deadline);
    }

    @Override
    public Listing listSome(Listing.Request request, Predicate<KeyHash> isAsked, Deadline deadline) {
        return lister.listSome(this::scan, request, isAsked, deadline);
    }

    /** Whether an older transaction that is still open could change one of its pages. */
    public boolean mustGiveWay() {
        return mustGiveWay;
    }

    public void passMoment() {
        visitedBeforeTheMoment = firstVisits.size();
    }

    /** Call it after the last listing. The filter is given whole names, on any thread. */
    public boolean mayHaveDeleted(Predicate<String> matters, Deadline deadline) {
        // A shard that was first asked after the moment cannot tell which of its deletions came before.
        if (firstVisits.size() > visitedBeforeTheMoment) {
            return true;
        }
        var isFound = new AtomicBoolean();
        Concurrently.forEach(firstVisits.values(), ShardSweep.SHARDS_AT_ONCE, visit -> {
            DeletedKeys page = DeletedKeys.newBuilder().setNext(visit.moment()).build();
            while (page.hasNext() && !isFound.get()) {
                page = node.shards().deletedSince(visit.hash(), page.getNext(), deadline);
                if (page.getIsUnknown() || page.getNamesList().stream().anyMatch(matters)) {
                    isFound.set(true);
                }
            }
        });
        return isFound.get();
    }

    private Scanned scan(KeyHash hash, Scan scan, Deadline deadline) {
        Scanned page = scanner.scan(hash, scan.toBuilder().setWantsMoment(true).build(), deadline);
        firstVisits.putIfAbsent(
                new Stretch(
                        node.shards().of(hash),
                        page.getMoment().toBuilder().clearSerial().build()),
                new Visit(hash, page.getMoment()));
        return page;
    }
}
