package dev.driftwood.replication.witness;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.Recollection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * What this node's peers last said of themselves, on every vote and append. It is only in memory, but unlike a
 * witness's record it is never behind: whoever counted an acknowledgement has also seen it.
 */
public final class PeerProgressCache {
    private static final int MAX_PEERS = 4096;

    private final LongSupplier nanoClock;
    private final Cache<NodeId, Peer> peers =
            Caffeine.newBuilder().maximumSize(MAX_PEERS).executor(Runnable::run).build();

    private static final class Peer {
        final Map<Integer, Progress> replicas = new ConcurrentHashMap<>();
        volatile long counter;
        volatile long seenAt;
    }

    PeerProgressCache(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    public void add(NodeId node, long counter, Progress replica) {
        seen(node, counter).replicas.put(replica.getGroup(), replica);
    }

    public void add(NodeId node, long counter) {
        seen(node, counter);
    }

    private Peer seen(NodeId node, long counter) {
        Peer peer = peers.get(node, _ -> new Peer());
        peer.counter = counter;
        peer.seenAt = nanoClock.getAsLong();
        return peer;
    }

    Recollection of(NodeId node) {
        Peer peer = peers.getIfPresent(node);
        return peer == null
                ? Recollection.getDefaultInstance()
                : Recollection.newBuilder()
                        .setCounter(peer.counter)
                        .addAllPromised(peer.replicas.values())
                        .build();
    }

    Optional<NodeId> lastHeardFrom() {
        long now = nanoClock.getAsLong();
        return peers.asMap().entrySet().stream()
                .map(peer -> Map.entry(peer.getKey(), now - peer.getValue().seenAt))
                .min(Comparator.comparingLong(Map.Entry::getValue))
                .map(Map.Entry::getKey);
    }
}
