package dev.driftwood.store.revival;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.peer.BucketIds;
import dev.driftwood.store.upkeep.StoreMaintenance;
import java.util.List;

/** The store's background work after a revival. It sends nothing in a cluster that has had none. */
public final class RevivalTasks {
    private RevivalTasks() {}

    public static List<PeriodicTask> of(
            ObjectStore store, StoreMaintenance.Node node, BucketIds buckets, MonotonicClock clock) {
        var orphans = new OrphanCollector(
                node.shards(), buckets, new LostBucketRecovery(store, store.catalog(), clock)::recover);
        var catalog = new RevivedCatalogRepair(node.shards(), store.catalog(), clock);
        return List.of(
                new PeriodicTask("store-orphans", node.tickPeriod(), node.unlessStarved(orphans)),
                new PeriodicTask("store-catalog", RevivedCatalogRepair.INTERVAL, catalog));
    }
}
