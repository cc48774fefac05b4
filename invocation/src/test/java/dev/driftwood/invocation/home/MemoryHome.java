package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.map.ShardId;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/** One table that is the home of every invocation. */
public final class MemoryHome implements GroupCalls, Replica {
    private static final ApplyContext CONTEXT =
            new ApplyContext(new ShardId(1), 0, CommittedMembers.UNKNOWN, HashRange.ALL);

    final MemoryTable table = new MemoryTable();
    private Runnable delay = () -> {};

    public HomeClient homes() {
        return new HomeClient(this);
    }

    /** Its commands are applied, but their sender never learns that. */
    public HomeClient homesThatNeverReply() {
        return new HomeClient(new GroupCalls() {
            @Override
            public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
                    throws NotApplied, OutcomeUnknown {
                var _ = MemoryHome.this.propose(to, machine, command, deadline);
                throw new OutcomeUnknown("no reply in time");
            }

            @Override
            public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) {
                return MemoryHome.this.query(to, machine, query, deadline);
            }
        });
    }

    public Set<String> modulesInUse(long fence) throws HomeUnreachable {
        var only = new Member(new NodeId("s0", 1), Role.STORAGE, "rack", new Address("machine", 1));
        return homes().modulesInUse(InitialLayout.of(1, List.of(only), 1), fence);
    }

    /** This happens while the next command is on its way. */
    public void beforeTheNextCommand(Runnable event) {
        delay = event;
    }

    @Override
    public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
            throws NotApplied {
        if (command.size() > MAX_COMMAND_BYTES) {
            throw new NotApplied("the command is too large");
        }
        Runnable event = delay;
        delay = () -> {};
        event.run();
        return new HomeMachine(TriggerDeliveries::new).apply(command, table, CONTEXT);
    }

    @Override
    public GroupId group() {
        return CONTEXT.group();
    }

    @Override
    public boolean isLeader() {
        return true;
    }

    @Override
    public long term() {
        return 1;
    }

    @Override
    public ApplyContext context() {
        return CONTEXT;
    }

    @Override
    public <T> T read(MachineId machine, BiFunction<TableView, ApplyContext, T> reader) {
        return reader.apply(table, CONTEXT);
    }

    @Override
    public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) {
        return new HomeMachine(TriggerDeliveries::new).query(query, table, CONTEXT);
    }
}
