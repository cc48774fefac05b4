package dev.driftwood.replication;

import com.google.protobuf.MessageLite;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.BatchedHeartbeats;
import dev.driftwood.replication.ratis.RaftReplica;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Drops Raft's calls and replies across cuts, and holds back or repeats some of the others, which so change their order. */
final class UnrulyNetwork {
    private static final double SHARE_REPEATED = 0.1;
    private static final double SHARE_HELD_BACK = 0.01;
    private static final Duration LONGEST_DELAY = Duration.ofSeconds(5);

    final AtomicInteger repeats = new AtomicInteger();
    private final Set<Set<NodeId>> cuts = ConcurrentHashMap.newKeySet();
    private final Random random;
    private volatile boolean calm;

    UnrulyNetwork(long seed) {
        random = new Random(seed);
    }

    /** Call it each time that the node has started. */
    void surround(Node node) {
        disturb(node, RaftReplica.MESSAGE);
        disturb(node, RaftReplica.SNAPSHOT);
        disturb(node, BatchedHeartbeats.RPC);
    }

    void cut(Node one, Node other) {
        cuts.add(Set.of(one.id(), other.id()));
    }

    void heal() {
        cuts.clear();
    }

    void calmDown() {
        calm = true;
        heal();
    }

    private <Q extends MessageLite, R extends MessageLite> void disturb(Node node, Rpc<Q, R> rpc) {
        RatisGroups life = node.groups();
        node.tap(rpc, (request, caller, real) -> {
            Set<NodeId> link = Set.of(caller.node(), node.id());
            if (!calm && random.nextDouble() < SHARE_REPEATED) {
                Q copy = rpc.requests().parseFrom(request.toByteArray());
                Thread.startVirtualThread(() -> {
                    try {
                        Thread.sleep(delay());
                        // What was in a socket does not outlive the process.
                        if (node.isRunning() && node.groups().equals(life)) {
                            repeats.incrementAndGet();
                            real.handle(copy, caller);
                        }
                    } catch (Exception _) {
                        // Nobody waits for the answer to a copy.
                    }
                });
            }
            if (!calm && random.nextDouble() < SHARE_HELD_BACK) {
                Thread.sleep(delay());
            }
            if (cuts.contains(link) || !node.isRunning() || !node.groups().equals(life)) {
                throw new Refused("cut");
            }
            R reply = real.handle(request, caller);
            if (cuts.contains(link)) {
                throw new IOException("the reply was lost");
            }
            return reply;
        });
    }

    /** As often a few milliseconds as a few seconds. */
    private Duration delay() {
        return Duration.ofMillis((long) Math.pow((double) LONGEST_DELAY.toMillis(), random.nextDouble()));
    }
}
