package dev.driftwood.cluster.consensus.state;

import dev.driftwood.cluster.consensus.Machine;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The machines that every group on this node hosts. */
public final class Machines {
    private final Map<Integer, Machine> byId = new ConcurrentHashMap<>();

    public void register(Machine machine) {
        if (byId.putIfAbsent(machine.id().value(), machine) != null) {
            throw new IllegalStateException("Two machines claim " + machine.id());
        }
    }

    public boolean has(int id) {
        return id == Lineage.SPLIT_STEP || byId.containsKey(id);
    }

    Collection<Machine> all() {
        return byId.values();
    }

    public Machine get(int id) {
        Machine machine = byId.get(id);
        if (machine == null) {
            throw new IllegalStateException("This release has no machine " + id + ". Run the same one on every node");
        }
        return machine;
    }
}
