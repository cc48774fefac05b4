package dev.driftwood.replication;

import static dev.driftwood.replication.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.ratis.BatchedHeartbeats;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.routing.GroupRequestService;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node that holds no replica of a shard learns of it from its holders' heartbeats. */
class OutagesTest {
    @TempDir
    Path folder;

    @Test
    void aShardWhoseQueriesAllTimeOutIsNotDown() throws Exception {
        var mayAnswer = new CompletableFuture<Void>();
        try (var cluster = new TestCluster(folder, 4)) {
            TestCluster.Node outsider = outsiderOf(cluster);
            for (int i = 0; i < 3; i++) {
                cluster.node(i).tap(GroupRequestService.QUERY, (request, caller, node) -> {
                    mayAnswer.get();
                    return node.handle(request, caller);
                });
            }
            try {
                for (int query = 0; query < 3; query++) {
                    assertThatThrownBy(() -> outsider.query(ByteString.EMPTY, Duration.ofSeconds(2)))
                            .isInstanceOf(NotApplied.class);
                    assertThat(outsider.liveness().outageOf(SHARD)).isZero();
                }
                cluster.runUntil(() -> outsider.liveness().hasLeader(SHARD));
            } finally {
                mayAnswer.complete(null);
            }
        }
    }

    @Test
    void aShardIsDownWithoutTwoOfItsHoldersAndUpAgainWithOneOfThem() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            PeerSuspicion seen = outsiderOf(cluster).liveness();
            cluster.node(1).stop();
            cluster.runUntil(() ->
                    seen.hasLeader(SHARD) && seen.isSuspect(cluster.node(1).id()));
            assertThat(seen.outageOf(SHARD)).isZero();

            cluster.node(2).stop();
            cluster.runUntil(
                    () -> !seen.hasLeader(SHARD) && seen.outageOf(SHARD).isPositive());
            assertThat(seen.groupsInDoubt()).contains(SHARD);

            cluster.node(1).start();
            cluster.publish();
            cluster.runUntil(() -> seen.outageOf(SHARD).isZero() && seen.hasLeader(SHARD));
        }
    }

    @Test
    void aShardWhoseHoldersAnswerHeartbeatsButNotEachOtherIsDown() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            PeerSuspicion seen = outsiderOf(cluster).liveness();
            for (int i = 0; i < 3; i++) {
                cluster.node(i).tap(RaftReplica.MESSAGE, (_, _, _) -> {
                    throw new CallFailed.Refused("cut off");
                });
                cluster.node(i).tap(BatchedHeartbeats.RPC, (_, _, _) -> {
                    throw new CallFailed.Refused("cut off");
                });
            }

            cluster.runUntil(
                    () -> !seen.hasLeader(SHARD) && seen.outageOf(SHARD).isPositive());
        }
    }

    private static TestCluster.Node outsiderOf(TestCluster cluster) throws Exception {
        TestCluster.Node outsider = cluster.node(3);
        cluster.settle();
        cluster.runUntil(() -> outsider.liveness().hasLeader(SHARD));
        return outsider;
    }
}
