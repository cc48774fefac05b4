package dev.driftwood.replication.map;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;

/**
 * A node as the map knows it.
 *
 * @param draining an operator asked for its replicas to be moved away
 * @param lost it was silent for too long, or another disk took its name. It stays in the map while any group names it,
 *     and is revived if it answers before then
 * @param hasOldFiles its data folder is that of a member which has retired, whose objects it can use
 * @param capacityBytes the size of its disks, by which replicas are shared out, or 0 if it has not said
 * @param memoryBytes its {@code memory}, which limits its replicas, or 0 if it has not said
 */
public record Member(
        NodeId id,
        Role role,
        String rack,
        Address address,
        boolean draining,
        boolean lost,
        boolean hasOldFiles,
        long capacityBytes,
        long memoryBytes) {
    public Member(NodeId id, Role role, String rack, Address address) {
        this(id, role, rack, address, false, false, false, 0, 0);
    }

    public String name() {
        return id.name();
    }

    /** Whether replicas belong on it. */
    public boolean takesReplicas() {
        return role == Role.STORAGE && !draining && !lost;
    }

    public Member withDraining(boolean draining) {
        return new Member(id, role, rack, address, draining, lost, hasOldFiles, capacityBytes, memoryBytes);
    }

    public Member withOldFiles(boolean hasOldFiles) {
        return new Member(id, role, rack, address, draining, lost, hasOldFiles, capacityBytes, memoryBytes);
    }

    public Member withCapacity(long capacityBytes) {
        return new Member(id, role, rack, address, draining, lost, hasOldFiles, capacityBytes, memoryBytes);
    }

    public Member withMemory(long memoryBytes) {
        return new Member(id, role, rack, address, draining, lost, hasOldFiles, capacityBytes, memoryBytes);
    }

    public Member withLost(boolean lost) {
        return new Member(id, role, rack, address, draining, lost, hasOldFiles, capacityBytes, memoryBytes);
    }
}
