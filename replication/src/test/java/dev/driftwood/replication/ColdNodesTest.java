package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.replica.LocalReplica;
import dev.driftwood.replication.wire.Envelope;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdNodesTest {
    /** They span more than the time for which a node must have kept up. */
    private static final int OFFERS = 20;

    private static final Duration SLOW_VOTE = Duration.ofMillis(1500);

    @TempDir
    Path folder;

    @Test
    void aLeaderIsElectedAlthoughEachVoteTakesLongerThanAnElectionTimeout() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node voter = cluster.node(1);
            Node candidate = cluster.node(2);
            cluster.node(0).save("first");
            cluster.runUntil(() -> !candidate.localItems().isEmpty());
            candidate.transport().returningWhile(() -> true);
            voter.tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                Envelope reply = node.handle(request, caller);
                if (request.getKind() == Envelope.Kind.VOTE) {
                    Deadline.after(SLOW_VOTE).pause(SLOW_VOTE);
                }
                return reply;
            });
            candidate.tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                if (caller.node().equals(voter.id()) && request.getKind() == Envelope.Kind.VOTE) {
                    throw new CallFailed.Refused("only the one that waits for slow votes may win");
                }
                return node.handle(request, caller);
            });

            cluster.node(0).stop();

            cluster.runUntil(candidate::leads);
        }
    }

    @Test
    void aReplicaIsPatientOnlyWhileItsNodeIsCold() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            var settings =
                    Gates.serverOf(cluster.node(0).replica().orElseThrow()).properties();

            cluster.node(0).transport().returningWhile(() -> true);
            cluster.runUntil(() -> settings.maxRpcTimeoutMs() > 4000);

            cluster.node(0).transport().returningWhile(() -> false);
            cluster.runUntil(() -> settings.maxRpcTimeoutMs() < 2000);
        }
    }

    @Test
    void aNodeTakesALeadBackOnlyOnceItIsWarm() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node cold = cluster.node(1);
            var isCold = new AtomicBoolean(true);
            var offers = new AtomicInteger();
            var taken = new AtomicBoolean();
            cold.transport().returningWhile(isCold::get);
            cold.tap(LocalReplica.STATUS, (request, caller, node) -> {
                var status = node.handle(request, caller);
                offers.addAndGet(request.getOffersLead() ? 1 : 0);
                taken.compareAndSet(false, status.getTakesLead() || status.getKeepsUp());
                return status;
            });

            cluster.want(cold, cluster.node(0), cluster.node(2));
            // It may also win an ordinary election.
            cluster.runUntil(() -> offers.get() >= OFFERS || cold.leads());
            assertThat(taken).isFalse();

            isCold.set(false);
            cluster.settle();
        }
    }
}
