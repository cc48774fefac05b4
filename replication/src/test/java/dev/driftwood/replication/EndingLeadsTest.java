package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.replica.Gates;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.ResourceSemaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EndingLeadsTest {
    /** Stepping down closes the permits first, and then fails the requests that are left. This applies an entry between the two. */
    @Test
    void anEntryThatIsAppliedAsTheLeadEndsIsAnswered(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            leader.save("first");
            Replica replica = leader.replica().orElseThrow();
            RaftServer.Division server = Gates.serverOf(replica);
            ResourceSemaphore.Group permits = permitsOf(server);
            var appended = new FutureTask<>(() -> leader.append("last"));

            Gates.whileStalled(replica, () -> {
                long before = server.getRaftLog().getLastCommittedIndex();
                Thread.startVirtualThread(appended);
                await().atMost(TestCluster.PATIENCE)
                        .until(() -> server.getRaftLog().getLastCommittedIndex() > before);
                permits.close();
                return true;
            });
            long committed = server.getRaftLog().getLastCommittedIndex();
            await().atMost(TestCluster.PATIENCE).until(() -> server.getInfo().getLastAppliedIndex() >= committed);
            var stepDown = new TransferLeadershipRequest(
                    ClientId.randomId(),
                    server.getId(),
                    server.getGroup().getGroupId(),
                    1,
                    null,
                    TestCluster.PATIENCE.toMillis());
            var _ = server.getRaftServer().transferLeadership(stepDown);

            assertThat(appended.get()).isGreaterThan(1);
            assertThat(leader.items()).containsOnlyOnce("last");
        }
    }

    private static ResourceSemaphore.Group permitsOf(RaftServer.Division leader) throws ReflectiveOperationException {
        Object owner = Objects.requireNonNull(((AtomicReference<?>) read(read(leader, "role"), "leaderState")).get());
        for (String name : List.of("pendingRequests", "pendingRequests", "resource")) {
            owner = read(owner, name);
        }
        return (ResourceSemaphore.Group) owner;
    }

    private static Object read(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
