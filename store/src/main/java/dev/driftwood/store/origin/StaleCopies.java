package dev.driftwood.store.origin;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.peer.ShardSweep;
import dev.driftwood.store.wire.OriginRecord;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the copies whose objects the origin has deleted since. A listing can leave keys out, so it only names suspects, and the origin
 * must then say of each that it has no such key. What was written here is no copy, which the delete's shard checks once more.
 */
record StaleCopies(Origins.Node node, Origins origins, String bucket, OriginRecord origin) {
    private static final Logger log = LoggerFactory.getLogger(StaleCopies.class);

    /** Goes through one page of the keys here. Returns where to go on. */
    Optional<String> dropSomeAfter(String after, Pace pace) throws OriginFailure, InterruptedException {
        Listing page = node.store().listings().listShards(pageAfter(after), sittingOutACrash());
        var unlisted = new TreeSet<>(OriginClient.BY_UTF8);
        page.objects().forEach(object -> unlisted.add(object.name().key()));
        for (Optional<String> next = Optional.of(after);
                next.isPresent() && !unlisted.tailSet(next.get(), false).isEmpty(); ) {
            pace.goOn();
            Listing.Request request = pageAfter(next.get());
            OriginClient.Page listed =
                    origins.ask(client -> client.list(origin, request, node.patience()), node.patience());
            listed.entries().forEach(entry -> unlisted.remove(entry.key()));
            next = listed.next();
        }
        for (var known : node.knownAmong(bucket, List.copyOf(unlisted), origin, sittingOutACrash())
                .entrySet()) {
            pace.goOn();
            if (known.getValue().goesWithItsObject() && isGone(known.getKey())) {
                var drop = new Mutation.DropCopy(
                        ObjectName.of(bucket, known.getKey()),
                        known.getValue().newest().getNumber(),
                        origin);
                if (node.store().write(drop, node.patience()) instanceof WriteResult.Written) {
                    log.info("Deleted {}, since its origin has", drop.name());
                }
            }
        }
        return page.next();
    }

    /** It is asked before each request to the origin, and throws to stop the work. */
    interface Pace {
        void goOn() throws InterruptedException;
    }

    private boolean isGone(String key) throws OriginFailure {
        Optional<OriginClient.Download> found = origins.ask(client -> client.get(origin, key), node.patience());
        try {
            if (found.isPresent()) {
                found.get().close();
            }
        } catch (IOException _) {
            // Its bytes were not wanted.
        }
        return found.isEmpty();
    }

    private Listing.Request pageAfter(String key) {
        return new Listing.Request(bucket, "", "", key, Listing.MAX_ENTRIES);
    }

    private Deadline sittingOutACrash() {
        return Deadline.after(node.clock(), ShardSweep.TIME_TO_SIT_OUT_A_CRASH);
    }
}
