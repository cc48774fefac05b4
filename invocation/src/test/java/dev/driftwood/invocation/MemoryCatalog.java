package dev.driftwood.invocation;

import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogMachine;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** One table that stands for every group that keeps the catalog. */
public final class MemoryCatalog implements GroupCalls {
    private volatile ApplyContext context = new ApplyContext(GroupId.MAP, 0, CommittedMembers.UNKNOWN, HashRange.ALL);
    private MemoryTable table = new MemoryTable();

    public static Catalog create() {
        return new MemoryCatalog().onANewNode();
    }

    public Catalog onANewNode() {
        return new Catalog(this, new SimpleMeterRegistry());
    }

    /** The node never hears of the first of its commits after which the condition holds, and something else happens meanwhile. */
    public Catalog onANodeThatLosesAReply(BooleanSupplier once, Runnable meanwhile) {
        var hasLost = new AtomicBoolean();
        var calls = new GroupCalls() {
            @Override
            public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
                    throws OutcomeUnknown {
                ByteString reply = MemoryCatalog.this.propose(to, machine, command, deadline);
                if (!to.equals(GroupId.MAP) || !once.getAsBoolean() || hasLost.getAndSet(true)) {
                    return reply;
                }
                meanwhile.run();
                throw new OutcomeUnknown("no reply came");
            }

            @Override
            public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) {
                return MemoryCatalog.this.query(to, machine, query, deadline);
            }
        };
        return new Catalog(calls, new SimpleMeterRegistry());
    }

    public synchronized void reviveEmpty() {
        table = new MemoryTable();
        reviveInto(new RecoveryEpoch(1));
    }

    /** It loses nothing. */
    public void reviveInto(RecoveryEpoch era) {
        context = new ApplyContext(GroupId.MAP, era.firstIndex(), CommittedMembers.UNKNOWN, HashRange.ALL);
    }

    @Override
    public synchronized ByteString propose(
            GroupRecipient to, MachineId machine, ByteString command, Deadline deadline) {
        if (!to.equals(GroupId.MAP)) {
            // A copy for a mirror adds nothing to the one table, and a late one would undo a revival.
            return BoolValue.of(true).toByteString();
        }
        return new CatalogMachine().apply(command, table, context);
    }

    @Override
    public synchronized ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) {
        return new CatalogMachine().query(query, table, context);
    }
}
