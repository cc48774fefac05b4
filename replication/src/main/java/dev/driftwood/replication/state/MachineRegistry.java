package dev.driftwood.replication.state;

import dev.driftwood.replication.ReplicatedMachine;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The machines that every group on this node hosts. */
public final class MachineRegistry {
    private final Map<Integer, ReplicatedMachine> byId = new ConcurrentHashMap<>();

    public void register(ReplicatedMachine machine) {
        if (byId.putIfAbsent(machine.id().value(), machine) != null) {
            throw new IllegalStateException("Two machines claim " + machine.id());
        }
    }

    public boolean has(int id) {
        return id == SplitState.SPLIT_STEP || byId.containsKey(id);
    }

    Collection<ReplicatedMachine> all() {
        return byId.values();
    }

    public ReplicatedMachine get(int id) {
        ReplicatedMachine machine = byId.get(id);
        if (machine == null) {
            throw new IllegalStateException("This release has no machine " + id + ". Run the same one on every node");
        }
        return machine;
    }
}
