package dev.driftwood.store.peer;

import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares the disks of a key's holders, by what their last replies said. It never blocks. */
public record HolderDiskLoads(Transport transport, MapCache maps, PeerSuspicion liveness) {
    private static final Duration STALLED = Duration.ofSeconds(2);

    /** Of the holders other than this node that seem to be up. */
    public Optional<DiskLoad> quickestOther(KeyHash key) {
        return holdersUp(key)
                .filter(holder -> !holder.equals(transport.self()))
                .map(transport::diskLoadOf)
                .min(Comparator.comparing(DiskLoad::typicalTime));
    }

    public boolean isAnyStalled(KeyHash key) {
        return holdersUp(key)
                .map(transport::diskLoadOf)
                .anyMatch(disk -> disk.typicalTime().compareTo(STALLED) >= 0);
    }

    public boolean isOutpacedHere(KeyHash key) {
        return isOutpaced(transport.self(), key);
    }

    /** Whether the node's disk is so much slower than another holder's that it should lose its reads of the key. */
    public boolean isOutpaced(NodeId node, KeyHash key) {
        DiskLoad disk = transport.diskLoadOf(node);
        return disk.isFarSlowerThan(DiskLoad.IDLE)
                && quickestOther(key).filter(disk::isFarSlowerThan).isPresent();
    }

    private Stream<NodeId> holdersUp(KeyHash key) {
        ClusterMap map = maps.current();
        return map.holders(map.shardFor(key)).stream().filter(holder -> !liveness.isSuspect(holder));
    }
}
