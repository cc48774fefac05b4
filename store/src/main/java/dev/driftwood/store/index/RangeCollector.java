package dev.driftwood.store.index;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.wire.IndexCommand;
import dev.driftwood.store.wire.IndexId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Has the shards that this node leads delete the ranges that they no longer need. For one thread. */
public final class RangeCollector implements PeriodicTask.Round {
    public static final Duration INTERVAL = Duration.ofSeconds(30);

    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Groups groups;
    private final Catalog catalog;
    private final BucketIndexes indexes;
    private final MonotonicClock clock;

    public RangeCollector(Groups groups, Catalog catalog, BucketIndexes indexes, MonotonicClock clock) {
        this.groups = groups;
        this.catalog = catalog;
        this.indexes = indexes;
        this.clock = clock;
    }

    @Override
    public void run() throws GroupFailure {
        for (Replica replica : groups.replicas()) {
            while (replica.isLeader() && collectSome(replica)) {}
        }
    }

    private boolean collectSome(Replica replica) throws GroupFailure {
        List<IndexId> dropped = replica.read(IndexMachine.ID, (table, _) -> newlyDroppedIn(table));
        if (dropped.isEmpty()
                && replica.read(
                        IndexMachine.ID,
                        (table, _) -> table.get(IndexRows.COLLECT_FROM).isEmpty())) {
            return false;
        }
        var command = IndexCommand.newBuilder()
                .setCollect(IndexCommand.Collect.newBuilder().addAllDropped(dropped));
        var _ = groups.propose(
                replica.group(), IndexMachine.ID, command.build().toByteString(), Deadline.after(clock, PATIENCE));
        return true;
    }

    private List<IndexId> newlyDroppedIn(TableView table) {
        return Stream.iterate(
                        IndexRows.firstRangeFrom(IndexRows.RANGES, table),
                        Optional::isPresent,
                        range -> IndexRows.firstRangeFrom(
                                TableView.endOf(
                                        IndexRows.rangesOf(range.orElseThrow().getIndex())),
                                table))
                .map(range -> range.orElseThrow().getIndex())
                .filter(index -> indexes.isDropped(index, catalog.lastKnown())
                        && table.get(IndexRows.dropped(index)).isEmpty())
                .toList();
    }
}
