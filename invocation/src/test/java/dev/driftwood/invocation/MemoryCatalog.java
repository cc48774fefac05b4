package dev.driftwood.invocation;

import com.google.protobuf.BoolValue;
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
    private volatile Context context = new Context(GroupId.MAP, 0, Roster.UNKNOWN, HashRange.ALL);
    private MemoryTable table = new MemoryTable();

    public static Catalog create() {
        return new MemoryCatalog().onANewNode();
    }

    public Catalog onANewNode() {
        return new Catalog(this, new SimpleMeterRegistry());
    }

    public synchronized void reviveEmpty() {
        table = new MemoryTable();
        reviveInto(new Era(1));
    }

    /** It loses nothing. */
    public void reviveInto(Era era) {
        context = new Context(GroupId.MAP, era.firstIndex(), Roster.UNKNOWN, HashRange.ALL);
    }

    @Override
    public synchronized ByteString propose(Recipient to, MachineId machine, ByteString command, Deadline deadline) {
        if (!to.equals(GroupId.MAP)) {
            // A copy for a mirror adds nothing to the one table, and a late one would undo a revival.
            return BoolValue.of(true).toByteString();
        }
        return new CatalogMachine().apply(command, table, context);
    }

    @Override
    public synchronized ByteString query(Recipient to, MachineId machine, ByteString query, Deadline deadline) {
        return new CatalogMachine().query(query, table, context);
    }
}
