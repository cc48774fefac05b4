package dev.driftwood.store.origin;

import dev.driftwood.base.Concurrently;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.store.BucketOrigins;
import dev.driftwood.store.lifecycle.BucketLifecycle;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.FetchRequest.Reach;
import dev.driftwood.store.wire.LifecycleRule;
import dev.driftwood.store.wire.OriginRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the objects of origins that a lifecycle rule seems to have expired, so that their shards' enforcers meet them. It deletes
 * nothing, so a wrong clock does no harm here. The leader of the map's group runs it.
 */
final class OriginExpiry implements PeriodicTask.Round {

    static final Duration INTERVAL = Duration.ofSeconds(5);

    private static final Logger log = LoggerFactory.getLogger(OriginExpiry.class);
    private static final int COPIES_AT_ONCE = 16;

    /** An origin charges for listings, so the rest between two passes grows with their pages. */
    private static final Duration REST_FOR_A_PAGE = Duration.ofSeconds(20);

    private final Origins.Node node;
    private final Origins origins;
    private final OriginFetcher fetcher;
    private final Map<Pass, Place> places = new HashMap<>();

    private record Pass(String bucket, long origin, LifecycleRule rule) {}

    private record Place(String after, int pages, Deadline rest) {}

    OriginExpiry(Origins.Node node, Origins origins, OriginFetcher fetcher) {
        this.node = node;
        this.origins = origins;
        this.fetcher = fetcher;
    }

    @Override
    public void run() {
        Map<String, OriginRecord> followed = node.leadsTheMap()
                ? BucketOrigins.followedIn(node.store().catalog().lastKnown())
                : Map.of();
        var passes = new HashMap<Pass, OriginRecord>();
        try {
            followed.forEach((bucket, origin) -> node.lifecycles().current(bucket, node.patience()).rules().stream()
                    .filter(rule -> BucketLifecycle.mayExpireByNow(
                            rule, node.wallClock().instant()))
                    .forEach(rule -> passes.put(new Pass(bucket, origin.getId(), rule), origin)));
        } catch (StoreException failure) {
            log.debug("Expiry at origins is left to the next round: {}", failure.getMessage());
            return;
        }
        places.keySet().retainAll(passes.keySet());
        passes.forEach(this::advance);
    }

    /** A long pass goes on in the next round, so that it holds up no other. */
    private void advance(Pass pass, OriginRecord origin) {
        Deadline turn = Deadline.after(node.clock(), INTERVAL);
        Place place = places.getOrDefault(pass, new Place("", 0, Deadline.after(node.clock(), Duration.ZERO)));
        try {
            while (place.rest().hasPassed() && !turn.hasPassed()) {
                Optional<String> next = copyWhatIsDue(pass, origin, place.after());
                int pages = place.pages() + 1;
                place = next.isPresent()
                        ? new Place(next.get(), pages, place.rest())
                        : new Place("", 0, Deadline.after(node.clock(), REST_FOR_A_PAGE.multipliedBy(pages)));
                places.put(pass, place);
            }
        } catch (OriginFailure | StoreException failure) {
            log.debug("Expiry at the origin of {} is left to the next round: {}", pass.bucket(), failure.getMessage());
        }
    }

    /** Returns where to go on. An object that fails is tried in the next pass. */
    private Optional<String> copyWhatIsDue(Pass pass, OriginRecord origin, String after) throws OriginFailure {
        var request = new Listing.Request(pass.bucket(), pass.rule().getPrefix(), "", after, Listing.MAX_ENTRIES);
        Deadline deadline = node.patience();
        OriginClient.Page page = origins.ask(client -> client.list(origin, request, deadline), deadline);
        Instant now = node.wallClock().instant();
        Map<String, OriginClient.Entry> due = page.entries().stream()
                .filter(entry -> BucketLifecycle.seemsToExpire(pass.rule(), entry.size(), entry.modified(), now))
                .collect(Collectors.toMap(OriginClient.Entry::key, entry -> entry, (first, _) -> first, HashMap::new));
        due.keySet()
                .removeAll(node.knownAmong(pass.bucket(), List.copyOf(due.keySet()), origin, node.patience())
                        .keySet());
        Concurrently.forEach(
                due.values(),
                COPIES_AT_ONCE,
                entry -> fetcher.fetchInBackground(pass.bucket(), origin, entry, Reach.CURRENT));
        return page.next();
    }
}
