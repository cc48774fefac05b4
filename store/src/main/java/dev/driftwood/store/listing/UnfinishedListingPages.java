package dev.driftwood.store.listing;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ShardSweep;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The pages that need every shard, and go on waiting for the last few after their requests have run out of time. The resend of such a
 * request takes its page over, and so keeps the answers of the shards that have gone down since. Thread-safe.
 *
 * <p><b>Why such a page is not stale.</b> It is given only to a request of the same walk or the same call, so it was begun after that
 * walk or call was. A request that names neither could be another client's, and is never given one.
 */
final class UnfinishedListingPages implements AutoCloseable {
    private static final Duration LIFE = ShardSweep.TIME_TO_SIT_OUT_A_CRASH.multipliedBy(2);

    private record Awaited(CompletableFuture<Listing> page, Thread lister, Deadline expiry) {}

    private final int most;
    private final MonotonicClock clock;
    private final Map<Listing.Request, Awaited> pages = new HashMap<>();

    /** @param most how many may hold memory at once. Any further page ends with its request */
    UnfinishedListingPages(int most, MonotonicClock clock) {
        this.most = most;
        this.clock = clock;
    }

    Listing list(Listing.Request request, Function<Deadline, Listing> lister, Deadline deadline) {
        Optional<Awaited> awaited = findOrBegin(request, lister);
        if (awaited.isEmpty()) {
            return lister.apply(deadline);
        }
        CompletableFuture<Listing> page = awaited.get().page();
        try {
            if (!TimeoutScheduler.await(page, deadline)) {
                throw new StoreException.Unavailable(
                        "some shards have yet to answer. A resend waits only for those", null);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException.Unavailable("the listing was interrupted", e);
        }
        synchronized (this) {
            pages.remove(request, awaited.get());
        }
        if (page.isCompletedExceptionally()) {
            throw (RuntimeException) page.exceptionNow();
        }
        return page.resultNow();
    }

    private synchronized Optional<Awaited> findOrBegin(Listing.Request request, Function<Deadline, Listing> lister) {
        if (request.walk() == Listing.NO_WALK && request.call().isEmpty()) {
            return Optional.empty();
        }
        pages.values().removeIf(each -> each.page().isCompletedExceptionally());
        return Optional.ofNullable(pages.computeIfAbsent(request, _ -> pages.size() < most ? begin(lister) : null));
    }

    private Awaited begin(Function<Deadline, Listing> lister) {
        var page = new CompletableFuture<Listing>();
        Thread thread = Thread.startVirtualThread(() -> {
            try {
                page.complete(lister.apply(Deadline.after(clock, ShardSweep.TIME_TO_SIT_OUT_A_CRASH)));
            } catch (RuntimeException failure) {
                page.completeExceptionally(failure);
            }
        });
        return new Awaited(page, thread, Deadline.after(clock, LIFE));
    }

    synchronized void dropExpired() {
        pages.values().removeIf(each -> each.expiry().hasPassed());
    }

    @Override
    public synchronized void close() {
        pages.values().forEach(each -> each.lister().interrupt());
    }
}
