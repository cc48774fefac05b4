package dev.driftwood.store.copy;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.wire.JoinCopiers;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Upstream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Introduces the nodes that are copying a file to one another. Each file has its own tracker, one of its holders, which
 * is asked once for each copy. It is only advice: with no answer, or a wrong one, a node fetches from the holders.
 */
public final class DownloadTracker {
    private static final Rpc<JoinCopiers, Upstream> JOIN =
            Rpc.of("copy.join", TrafficClass.CONTROL, JoinCopiers.parser(), Upstream.parser());

    private static final Duration PATIENCE = Duration.ofMillis(500);

    /** Shorter than a copy stays when idle, so those in a tree mostly still have theirs. */
    private static final Duration TREE_LIFE = Duration.ofMinutes(1);

    private static final int MAX_TREES = 1024;

    private final Transport transport;
    private final MapCache maps;
    private final PeerSuspicion liveness;
    private final Cache<Ticket, DistributionTree> trees = Caffeine.newBuilder()
            .maximumSize(MAX_TREES)
            .expireAfterWrite(TREE_LIFE)
            .executor(Runnable::run)
            .build();

    public DownloadTracker(Transport transport, MapCache maps, PeerSuspicion liveness) {
        this.transport = transport;
        this.maps = maps;
        this.liveness = liveness;
        transport.serve(JOIN, (request, caller) -> place(request, caller.node()));
    }

    Upstream join(Ticket file) {
        List<NodeId> holders = new ArrayList<>(maps.current().holders(shardOf(file)));
        if (holders.isEmpty()) {
            return Upstream.getDefaultInstance();
        }
        Collections.rotate(holders, Math.floorMod(file.getNonce(), holders.size()));
        JoinCopiers request = JoinCopiers.newBuilder().setTicket(file).build();
        try {
            return transport.call(liveness.suspectsLast(holders).getFirst(), JOIN, request, Deadline.after(PATIENCE));
        } catch (CallFailed _) {
            return Upstream.getDefaultInstance();
        }
    }

    private Upstream place(JoinCopiers request, NodeId newcomer) {
        ClusterMap map = maps.current();
        return trees.get(request.getTicket(), _ -> new DistributionTree())
                .join(
                        newcomer,
                        map.holders(shardOf(request.getTicket())),
                        node -> map.member(node).map(Member::rack).orElse(""),
                        node -> !liveness.isSuspect(node));
    }

    private ShardId shardOf(Ticket file) {
        return maps.current().shardFor(new KeyHash(file.getKeyHash()));
    }
}
