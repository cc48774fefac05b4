package dev.driftwood.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.TestCluster.Node;
import dev.driftwood.cluster.consensus.replica.LocalReplica;
import dev.driftwood.cluster.consensus.wire.Barrier;
import dev.driftwood.cluster.consensus.wire.BarrierRequest;
import dev.driftwood.cluster.consensus.wire.RecallRequest;
import dev.driftwood.cluster.consensus.wire.Recollection;
import dev.driftwood.cluster.consensus.wire.Testify;
import dev.driftwood.cluster.consensus.wire.Witnessed;
import dev.driftwood.cluster.transport.CallFailed;
import dev.driftwood.cluster.transport.Lane;
import dev.driftwood.cluster.transport.Rpc;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that goes on running after a copy of its disk has been started on another machine. */
class OutdatedVotersTest {
    private static final Rpc<RecallRequest, Recollection> RECALL =
            Rpc.of("witness.recall", Lane.CONSENSUS, RecallRequest.parser(), Recollection.parser());
    private static final Rpc<Testify, Witnessed> TESTIFY =
            Rpc.of("witness.testify", Lane.CONSENSUS, Testify.parser(), Witnessed.parser());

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

    private static boolean isFresh(Node node) {
        return ((LocalReplica) node.replica().orElseThrow()).awaitFresh(Deadline.after(Duration.ofSeconds(2)));
    }

    private static Rpc<BarrierRequest, Barrier> barrierCall(String name) {
        return Rpc.of(name, Lane.CONSENSUS, BarrierRequest.parser(), Barrier.parser());
    }

    private static <Q extends MessageLite, R extends MessageLite> void refuse(Node node, Rpc<Q, R> rpc) {
        node.tap(rpc, (_, _, _) -> {
            throw new CallFailed.Refused("cut off");
        });
    }
}
