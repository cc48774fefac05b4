package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Tap;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.FollowerPace;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.testing.ExpectedToFail;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A group that could not do without one more voter says so, although all its nodes answer. */
class LaggingVotersTest {
    private TestCluster cluster;
    private Node leader;
    private Node poor;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder, 3);
        leader = cluster.node(0);
        poor = cluster.node(2);
        cluster.settle();
        leader.save("first");
        cluster.runUntil(() -> !poor.localItems().isEmpty() && behind().isEmpty());
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aVoterThatDoesNotAnswerAnIdleLeaderIsBehind() throws Exception {
        Gates.shut(poor.replica().orElseThrow());

        cluster.runUntil(() -> behind().equals(Set.of(poor.id())));
    }

    /** The transfer gets nowhere until the flag is cleared. */
    private AtomicBoolean beginAStuckTransfer() throws Exception {
        poor.stop();
        for (int i = 0; i < 8; i++) {
            leader.save("large" + " ".repeat(512 << 10));
        }
        Gates.compact(leader.replica().orElseThrow());
        cluster.runUntil(() -> !TestCluster.hasFirstSegment(leader));
        // Nobody asks about it until its silence alone shows that it is behind.
        Thread.sleep(FollowerPace.ALLOWED_DELAY);
        cluster.runUntil(() -> behind().equals(Set.of(poor.id())));
        // It answers all the time, and gets nowhere.
        var isStuck = new AtomicBoolean(true);
        poor.start(transport -> Tap.install(
                transport,
                RaftReplica.SNAPSHOT,
                (page, caller, real) -> real.handle(
                        isStuck.get() ? page.toBuilder().setNumber(0).build() : page, caller)));
        cluster.publish();

        cluster.runUntil(() -> behind().equals(Set.of(poor.id())));
        return isStuck;
    }

    @Test
    @ExpectedToFail(
            issue = "A shard takes no writes while a holder that it needs is sent its state",
            with = "a write with two holders up")
    void aVoterThatIsSentTheStateCountsTowardsAMajority() throws Exception {
        var _ = beginAStuckTransfer();
        cluster.node(1).stop();

        assertThat(catchThrowable(() -> leader.append("next", Duration.ofSeconds(5))))
                .as("the failure of a write with two holders up")
                .isNull();
    }

    @Test
    void aVoterIsBehindWhileItIsSentTheStateAndNotWhileItKeepsUpWithWrites() throws Exception {
        AtomicBoolean isStuck = beginAStuckTransfer();

        isStuck.set(false);
        cluster.runUntil(() -> {
            leader.save("more");
            return leader.leads() && behind().isEmpty();
        });
        assertThat(Gates.progress(poor.replica().orElseThrow()).getLastIndex()).isGreaterThan(8);
    }

    @Test
    void aVoterSaysThatItsGroupHasNoLeader() {
        cluster.runUntil(() -> !poor.groups().holding().lacksLeader());
        Gates.shut(leader.replica().orElseThrow());
        Gates.shut(cluster.node(1).replica().orElseThrow());
        Gates.shut(poor.replica().orElseThrow());

        cluster.runUntil(() -> leader.groups().holding().lacksLeader());
    }

    private Set<NodeId> behind() {
        return leader.groups().holding().followersBehind();
    }
}
