package dev.driftwood.cluster.consensus.ratis;

import dev.driftwood.cluster.consensus.state.DiskReserve;
import dev.driftwood.cluster.consensus.state.Machines;
import dev.driftwood.cluster.consensus.state.StateMemory;
import dev.driftwood.cluster.consensus.witness.Witnesses;
import dev.driftwood.cluster.identity.Identity;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.liveness.Liveness;
import dev.driftwood.cluster.map.MapCache;
import dev.driftwood.cluster.transport.Transport;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * What all the replicas on a node share.
 *
 * @param isCold whether the node has just started, and is still slow and has urgent work
 */
public record ReplicaHost(
        Identity identity,
        Transport transport,
        MapCache maps,
        Liveness liveness,
        Witnesses witnesses,
        Machines machines,
        StateMemory memory,
        DiskReserve reserve,
        BatchingPolicy batching,
        AtomicBoolean resigned,
        BooleanSupplier isCold,
        MeterRegistry metrics) {
    public NodeId self() {
        return identity.id();
    }

    /** Whether others should lead if they can, because this node {@link #isUnwell} or has a slow disk. */
    public boolean shunsLeading() {
        return isUnwell() || transport.ownDisk().isSlow();
    }

    /** Whether it {@link #cannotLead}, or has been swamped or cut off. */
    public boolean isUnwell() {
        return cannotLead() || transport.lag().hasBeenSwamped() || transport.isFlapping();
    }

    /** Whether it is about to stop, or has a full disk. */
    public boolean cannotLead() {
        return resigned.get() || reserve.wasFull();
    }
}
