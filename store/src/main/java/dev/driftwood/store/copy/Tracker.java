package dev.driftwood.store.copy;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.liveness.Liveness;
import dev.driftwood.cluster.map.ClusterMap;
import dev.driftwood.cluster.map.KeyHash;
import dev.driftwood.cluster.map.MapCache;
import dev.driftwood.cluster.map.Member;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.cluster.transport.CallFailed;
import dev.driftwood.cluster.transport.Lane;
import dev.driftwood.cluster.transport.Rpc;
import dev.driftwood.cluster.transport.Transport;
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
public final class Tracker {
    private static final Rpc<JoinCopiers, Upstream> JOIN =
            Rpc.of("copy.join", Lane.CONTROL, JoinCopiers.parser(), Upstream.parser());

    private static final Duration PATIENCE = Duration.ofMillis(500);

    /** Shorter than a copy stays when idle, so those in a tree mostly still have theirs. */
    private static final Duration TREE_LIFE = Duration.ofMinutes(1);

    private static final int MAX_TREES = 1024;

    private final Transport transport;
    private final MapCache maps;
    private final Liveness liveness;
    private final Cache<Ticket, CopyTree> trees = Caffeine.newBuilder()
            .maximumSize(MAX_TREES)
            .expireAfterWrite(TREE_LIFE)
            .executor(Runnable::run)
            .build();

    public Tracker(Transport transport, MapCache maps, Liveness liveness) {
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
        return trees.get(request.getTicket(), _ -> new CopyTree())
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
