package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.balance.FirstMap;
import dev.driftwood.cluster.consensus.Context;
import dev.driftwood.cluster.consensus.GroupCalls;
import dev.driftwood.cluster.consensus.MachineId;
import dev.driftwood.cluster.consensus.MemoryTable;
import dev.driftwood.cluster.consensus.NotApplied;
import dev.driftwood.cluster.consensus.Roster;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.Member;
import dev.driftwood.cluster.map.Recipient;
import dev.driftwood.cluster.map.Role;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.cluster.transport.Address;
import java.util.List;
import java.util.Set;

/** One table that is the home of every invocation. */
public final class MemoryHome implements GroupCalls {
    private static final Context CONTEXT = new Context(new ShardId(1), 0, Roster.UNKNOWN, HashRange.ALL);

    private final MemoryTable table = new MemoryTable();
    private Runnable delay = () -> {};

    public Homes homes() {
        return new Homes(this);
    }

    public Set<String> modulesInUse(long fence) throws HomeUnreachable {
        var only = new Member(new NodeId("s0", 1), Role.STORAGE, "rack", new Address("machine", 1));
        return homes().modulesInUse(FirstMap.of(1, List.of(only), 1), fence);
    }

    /** This happens while the next command is on its way. */
    public void beforeTheNextCommand(Runnable event) {
        delay = event;
    }

    @Override
    public ByteString propose(Recipient to, MachineId machine, ByteString command, Deadline deadline)
            throws NotApplied {
        if (command.size() > MAX_COMMAND_BYTES) {
            throw new NotApplied("the command is too large");
        }
        Runnable event = delay;
        delay = () -> {};
        event.run();
        return new HomeMachine().apply(command, table, CONTEXT);
    }

    @Override
    public ByteString query(Recipient to, MachineId machine, ByteString query, Deadline deadline) {
        return new HomeMachine().query(query, table, CONTEXT);
    }
}
