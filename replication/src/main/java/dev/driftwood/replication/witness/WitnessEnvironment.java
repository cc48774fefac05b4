package dev.driftwood.replication.witness;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.RecallRequest;
import dev.driftwood.replication.wire.Recollection;
import dev.driftwood.replication.wire.Testify;
import dev.driftwood.replication.wire.Witnessed;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Everything that the {@link WitnessProtocol} needs from the node that it runs on: a clock, timers, the network and the
 * disk. Callbacks may run on any thread, and none runs once the node has stopped. Only {@link #sync} may block its caller
 * or call back before it returns.
 */
public interface WitnessEnvironment {
    NodeId self();

    /** This node's copy of the cluster map, which may be stale. */
    ClusterMap map();

    /** How far each running replica has got. This may take the replicas' locks, so the caller must hold none. */
    List<Progress> replicas();

    /** Gives up this member's identity, because its disk is an old copy. The node stops using it at once. */
    void retire(String evidence);

    /** Whether this node gets so little CPU that others should put it on standby if they can. */
    boolean isStarved();

    /** How long a round took, from its beginning until a write quorum had confirmed it. */
    default void noteConfirmation(Duration time) {}

    long nanoTime();

    void schedule(Duration delay, Runnable task);

    /** Where to call a member, which may have moved since it was listed. Anybody may answer there. Never blocks. */
    default Address locate(NodeId member, Address listed) {
        return listed;
    }

    /** The reply is empty if the call failed or timed out. */
    void testify(Address to, Testify request, Duration timeout, Consumer<Optional<Witnessed>> onReply);

    /** The reply is empty if the call failed or timed out. */
    void recall(Address to, RecallRequest request, Duration timeout, Consumer<Optional<Recollection>> onReply);

    /** The addresses that this node's settings give for finding its cluster. */
    List<Address> seeds();

    int randomInt();

    /** What was last given to {@link #writeBootFile}, unless the machine has rebooted since. */
    Optional<byte[]> readBootFile();

    void writeBootFile(byte[] value);

    /** A number other than 0 that tells this file from its copies, as far as anything can. */
    default long birthmarkOf(String file) {
        return 1;
    }

    /** Whether the file shows that it is a copy of the one that had this birthmark. */
    default boolean isCopy(String file, long birthmark) {
        return false;
    }

    /** A counter that an earlier process gave to {@link #noteCounterOutside}, usually the last, or 0. */
    default long counterOutside() {
        return 0;
    }

    /** Repeats the ledger's counter where an image of the disk does not reach. Never blocks. */
    default void noteCounterOutside(long synced) {}

    /** The value that was last synced under this name. */
    Optional<byte[]> read(String file);

    /** Replaces a small file, and calls back once the value would survive a power cut. Writes keep their order. */
    void sync(String file, byte[] value, Runnable onSynced);

    /** The time until the next multiple of the interval, so that all periodic work wakes an idle node together. */
    default Duration untilNextMultipleOf(Duration interval) {
        return interval.minusNanos(Math.floorMod(nanoTime(), interval.toNanos()));
    }
}
