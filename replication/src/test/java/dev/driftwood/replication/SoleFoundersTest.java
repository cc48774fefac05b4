package dev.driftwood.replication;

import static dev.driftwood.replication.DamagedReplicasTest.stopAndDiscard;
import static dev.driftwood.replication.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.net.transport.Tap;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.wire.Envelope;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has founded a shard alone, and has to catch up from the start, passes through the time when it was the only voter. */
class SoleFoundersTest {
    /** Several election timeouts. */
    private static final Duration TIME_TO_GO_WRONG = Duration.ofSeconds(5);

    private TestCluster cluster;
    private Node founder;

    @BeforeEach
    void found(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder, 1);
        founder = cluster.node(0);
        cluster.settle();
        founder.save("first");
        for (int i = 0; i < 3; i++) {
            cluster.startAnother();
        }
        cluster.spreadShardsOverFourNodes();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFounderThatIsCutOffWhileItCatchesUpDoesNotLeadAlone(boolean wasRemoved) throws Exception {
        Node leader = cluster.node(1);
        Node other = cluster.node(2);
        cluster.want(leader, founder, other);
        cluster.settle();
        if (wasRemoved) {
            cluster.want(leader, cluster.node(3), other);
            cluster.settle();
            cluster.runUntil(() -> founder.replica().isEmpty());
        }
        leader.save("second");
        if (wasRemoved) {
            founder.stop();
        } else {
            stopAndDiscard(founder);
        }
        founder.start(this::takeOnlyTheFirstEntry);
        cluster.want(leader, founder, other);
        cluster.runUntil(this::founderHasAnEntry);
        assertDoesNotLead(founder);
        founder.stop();
        founder.start(this::takeOnlyTheFirstEntry);
        assertDoesNotLead(founder);

        founder.stop();
        founder.start();
        cluster.want(founder, leader, other);
        cluster.settle();
        assertThat(founder.items()).containsOnly("first", "second");
    }

    /** A restart takes the sound voter's state back to the one that it was sent, in which the founder is alone. */
    @Test
    void anEmptiedFounderMakesAMajorityWithAVoterThatHasJustRestarted() throws Exception {
        Node whole = cluster.node(1);
        Node dead = cluster.node(2);
        Gates.compact(founder.replica().orElseThrow());
        cluster.want(founder, whole);
        cluster.settle();
        cluster.want(founder, whole, dead);
        cluster.settle();
        founder.save("second");
        cluster.runUntil(() -> whole.localItems().contains("second"));
        dead.stop();
        stopAndDiscard(founder);
        whole.stop();

        whole.start();
        founder.start();

        assertThat(whole.items()).containsOnly("first", "second");
    }

    private boolean founderHasAnEntry() {
        return founder.replica()
                .filter(replica -> Gates.progress(replica).getLastIndex() >= 0)
                .isPresent();
    }

    private static void assertDoesNotLead(Node node) {
        Deadline.after(TIME_TO_GO_WRONG).await(node::leads);
        if (node.leads()) {
            assertThat(node.localItems()).as("what it leads with").contains("second");
        }
    }

    /** A leader may send as few entries at a time as it likes. If it has flushed its state, it sends that instead. */
    private void takeOnlyTheFirstEntry(Transport transport) {
        Tap.install(transport, RaftReplica.MESSAGE, (request, caller, real) -> {
            if (request.getKind() != Envelope.Kind.APPEND
                    || request.getProgress().getGroup() != SHARD.value()) {
                return real.handle(request, caller);
            }
            var append = AppendEntriesRequestProto.parseFrom(request.getBody().toByteArray());
            if (founder.replica().isEmpty() || founderHasAnEntry()) {
                throw new Refused("cut off");
            }
            if (append.getPreviousLog().getIndex() > 0) {
                return real.handle(request, caller);
            }
            if (append.hasPreviousLog() || append.getEntriesCount() == 0) {
                throw new Refused("cut off");
            }
            var first = append.toBuilder()
                    .clearEntries()
                    .addEntries(append.getEntries(0))
                    .setLeaderCommit(0);
            real.handle(
                    request.toBuilder()
                            .setBody(ByteString.copyFrom(first.build().toByteArray()))
                            .build(),
                    caller);
            throw new Refused("cut off");
        });
    }
}
