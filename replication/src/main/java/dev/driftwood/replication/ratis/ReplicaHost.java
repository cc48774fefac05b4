package dev.driftwood.replication.ratis;

import dev.driftwood.net.identity.Identity;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.state.DiskReserve;
import dev.driftwood.replication.state.MachineRegistry;
import dev.driftwood.replication.state.RocksMemoryBudget;
import dev.driftwood.replication.witness.Witnesses;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BinaryOperator;

/** What all the replicas on a node share. */
public record ReplicaHost(
        Identity identity,
        Transport transport,
        MapCache maps,
        PeerSuspicion liveness,
        Witnesses witnesses,
        MachineRegistry machines,
        RocksMemoryBudget memory,
        LogMemory logMemory,
        DiskReserve reserve,
        BatchingPolicy batching,
        AtomicBoolean resigned,
        ReplicaCatchUp.Turn catchUpTurn,
        MeterRegistry metrics) {
    public NodeId self() {
        return identity.id();
    }

    /** The slowest sync that a commit or an election here must wait for, or zero if it needs no slow disk. */
    public Duration syncTimeOfACommit(CommittedMembers members) {
        return slowestSync(members, members.majority() - 1);
    }

    /** The slowest among this node's own and those of so many other voters, the quickest that it hears from. */
    Duration slowestSync(CommittedMembers members, int others) {
        return members.voters().stream()
                .filter(voter -> !voter.equals(self()) && !liveness.isSuspect(voter))
                .map(transport::slowSyncTime)
                .sorted()
                .limit(others)
                .reduce(transport.slowSyncTime(self()), BinaryOperator.maxBy(Comparator.naturalOrder()));
    }

    /** Whether others should lead if they can, because this node {@link #isUnwell}, is far slower than they are, or has a disk that is slow to sync or to flush. */
    public boolean shunsLeading() {
        return isUnwell() || transport.isSlow(self()) || transport.ownDisk().isSlow() || memory.areFlushesLagging();
    }

    /** Whether it {@link #cannotLead}, is starved, or has been cut off. Load is no reason: its leads would only swamp the next node. */
    public boolean isUnwell() {
        return cannotLead() || transport.lag().isStarved() || transport.isFlapping();
    }

    /** Whether it is about to stop, or has a full disk. */
    public boolean cannotLead() {
        return resigned.get() || reserve.wasFull();
    }
}
