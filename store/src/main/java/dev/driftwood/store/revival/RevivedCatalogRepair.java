package dev.driftwood.store.revival;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ShardClient;
import java.time.Duration;

/**
 * Acts on the news of a revival without waiting for a request. Every node replaces its copy of the catalog, which may have what was
 * lost, and which it would go by if it were cut off later. The holders of the map also mend the mirrors.
 */
final class RevivedCatalogRepair implements PeriodicTask.Round {
    static final Duration INTERVAL = Duration.ofSeconds(1);

    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final ShardClient shards;
    private final Catalog catalog;
    private final MonotonicClock clock;
    private int handledRevival;

    RevivedCatalogRepair(ShardClient shards, Catalog catalog, MonotonicClock clock) {
        this.shards = shards;
        this.catalog = catalog;
        this.clock = clock;
    }

    @Override
    public void run() {
        int revival = shards.lastRevival();
        if (revival > handledRevival && repair(Deadline.after(clock, PATIENCE))) {
            handledRevival = revival;
        }
    }

    private boolean repair(Deadline deadline) {
        try {
            return shards.replicasHere().stream()
                            .anyMatch(replica -> replica.group().equals(GroupId.MAP))
                    ? catalog.mendMirrors(deadline)
                    : catalog.latest(deadline).hasReached(shards.epochOfCatalog());
        } catch (StoreException _) {
            return false;
        }
    }
}
