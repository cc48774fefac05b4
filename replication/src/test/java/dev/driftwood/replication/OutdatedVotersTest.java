package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.replica.LocalReplica;
import dev.driftwood.replication.wire.Barrier;
import dev.driftwood.replication.wire.BarrierRequest;
import dev.driftwood.replication.wire.RecallRequest;
import dev.driftwood.replication.wire.Recollection;
import dev.driftwood.replication.wire.Testify;
import dev.driftwood.replication.wire.Witnessed;
import dev.driftwood.replication.witness.WitnessProtocol;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that goes on running after a copy of its disk has been started on another machine. */
class OutdatedVotersTest {
    private static final Rpc<RecallRequest, Recollection> RECALL =
            Rpc.of("witness.recall", TrafficClass.CONSENSUS, RecallRequest.parser(), Recollection.parser());
    private static final Rpc<Testify, Witnessed> TESTIFY =
            Rpc.of("witness.testify", TrafficClass.CONSENSUS, Testify.parser(), Witnessed.parser());

    @TempDir
    Path folder;

    /** Node 0 leads. The copy and node 2 could have elected another leader, and saved a write. */
    @ParameterizedTest
    @CsvSource({"0,1", "1,0"})
    void itConfirmsNoReadWithAPeerThatHasHeardFromTheCopy(int copied, int informed) throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node original = cluster.node(copied);
            Node peer = cluster.node(informed);
            original.save("first");
            cluster.runUntil(() -> isFresh(original) && isFresh(peer));
            refuse(cluster.node(2), barrierCall("raft.term"));
            refuse(cluster.node(2), barrierCall("raft.barrier"));
            refuse(peer, TESTIFY);

            long ofTheCopy = original.groups().witnesses().generation() + 1;
            original.call(
                    peer,
                    RECALL,
                    RecallRequest.newBuilder().setGeneration(ofTheCopy).build());

            assertThat(isFresh(original)).isFalse();
            assertThat(isFresh(peer)).isFalse();
        }
    }

    /** Node 0 leads. A copy could have been cleared by nodes 2 and 3 alone, and have waited for the lease to end. */
    @ParameterizedTest
    @CsvSource({"0,1", "1,0"})
    void itConfirmsNoReadWithAPeerThatHasHeardNothingOnceItsLeaseHasEnded(int copied, int uninformed) throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            cluster.spreadShardsOverFourNodes();
            cluster.settle();
            Node original = cluster.node(copied);
            Node peer = cluster.node(uninformed);
            original.save("first");
            cluster.runUntil(() -> isFresh(original) && isFresh(peer));
            refuse(cluster.node(2), barrierCall("raft.term"));
            refuse(cluster.node(2), barrierCall("raft.barrier"));

            endLeaseOf(original, cluster, List.of(cluster.node(2), cluster.node(3)));

            assertThat(isFresh(original)).isFalse();
            assertThat(isFresh(peer)).isFalse();
        }
    }

    /** Nobody would ever depose it. */
    @Test
    void aSoleVoterConfirmsNoReadOnceItsLeaseHasEnded() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            Node original = cluster.node(0);
            Node witness = cluster.startAnother();
            witness.holdsItsFiles = false;
            cluster.want(original, witness);
            cluster.runUntil(() -> original.witnesses().contains(witness.id())
                    && witness.replica()
                            .filter(replica -> replica.context().roster().names(witness.id()))
                            .isPresent());
            original.save("first");
            cluster.runUntil(() -> isFresh(original));

            endLeaseOf(original, cluster, List.of(witness));

            assertThat(isFresh(original)).isFalse();
        }
    }

    private static void endLeaseOf(Node node, TestCluster cluster, List<Node> outOfReach) {
        String subject = node.id().toString();
        outOfReach.forEach(witness -> witness.tap(TESTIFY, (request, caller, real) -> {
            if (request.getTestimony().getSubject().equals(subject)) {
                throw new CallFailed.Refused("cut off");
            }
            return real.handle(request, caller);
        }));
        Deadline ended = Deadline.after(WitnessProtocol.LEASE);
        cluster.runUntil(ended::hasPassed);
    }

    private static boolean isFresh(Node node) {
        return ((LocalReplica) node.replica().orElseThrow()).awaitFresh(Deadline.after(Duration.ofSeconds(2)));
    }

    private static Rpc<BarrierRequest, Barrier> barrierCall(String name) {
        return Rpc.of(name, TrafficClass.CONSENSUS, BarrierRequest.parser(), Barrier.parser());
    }

    private static <Q extends MessageLite, R extends MessageLite> void refuse(Node node, Rpc<Q, R> rpc) {
        node.tap(rpc, (_, _, _) -> {
            throw new CallFailed.Refused("cut off");
        });
    }
}
