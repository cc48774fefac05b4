package dev.driftwood.invocation;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.Context;
import dev.driftwood.cluster.consensus.Era;
import dev.driftwood.cluster.consensus.GroupCalls;
import dev.driftwood.cluster.consensus.MachineId;
import dev.driftwood.cluster.consensus.MemoryTable;
import dev.driftwood.cluster.consensus.Roster;
import dev.driftwood.cluster.map.GroupId;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.Recipient;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogMachine;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;

/** One table that stands for every group that keeps the catalog. */
public final class MemoryCatalog implements GroupCalls {
    private final MemoryTable table = new MemoryTable();
    private volatile Context context = new Context(GroupId.MAP, 0, Roster.UNKNOWN, HashRange.ALL);

    public static Catalog create() {
        return new Catalog(new MemoryCatalog(), new SimpleMeterRegistry());
    }

    /** It loses nothing. */
    public void reviveInto(Era era) {
        context = new Context(GroupId.MAP, era.firstIndex(), Roster.UNKNOWN, HashRange.ALL);
    }

    @Override
    public synchronized ByteString propose(Recipient to, MachineId machine, ByteString command, Deadline deadline) {
        return new CatalogMachine().apply(command, table, context);
    }

    @Override
    public synchronized ByteString query(Recipient to, MachineId machine, ByteString query, Deadline deadline) {
        return new CatalogMachine().query(query, table, context);
    }
}
