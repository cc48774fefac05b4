package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.routing.GroupRequestService;
import dev.driftwood.replication.wire.Barrier;
import dev.driftwood.replication.wire.BarrierRequest;
import dev.driftwood.replication.wire.Envelope;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The slow nodes only say that they are, and answer as quickly as any. So nothing but their word can have them spared. */
class SlowMachinesTest {
    private static final Rpc<BarrierRequest, Barrier> TERM =
            Rpc.of("raft.term", TrafficClass.CONSENSUS, BarrierRequest.parser(), Barrier.parser());

    @TempDir
    Path folder;

    @Test
    void aSlowFollowerStandsInForTheQuickOneButDoesNotTakeItsPlace() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            Node quick = cluster.node(1);
            var isHeld = new AtomicBoolean();
            var wasWaitedFor = new AtomicBoolean();
            quick.tap(RaftReplica.MESSAGE, (request, caller, node) -> {
                Deadline.after(TestCluster.PATIENCE).await(() -> !isHeld.get());
                wasWaitedFor.compareAndSet(false, hasUncommittedEntry(request));
                return node.handle(request, caller);
            });
            var inARow = new AtomicInteger();

            cluster.runUntil(() -> {
                slowDown(cluster.node(2));
                isHeld.set(true);
                leader.save("without the quick one");
                isHeld.set(false);
                int length = leader.length();
                assertThat(quick.length()).isEqualTo(length);
                wasWaitedFor.set(false);
                leader.save("with it");
                return inARow.updateAndGet(count -> wasWaitedFor.get() ? count + 1 : 0) >= 10;
            });
        }
    }

    @Test
    void aLeaderAsksTheQuickVoterToConfirmItsReads() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            leader.save("first");
            var asked = List.of(new AtomicInteger(), new AtomicInteger(), new AtomicInteger());
            for (int i = 1; i <= 2; i++) {
                AtomicInteger count = asked.get(i);
                cluster.node(i).tap(TERM, (request, caller, node) -> {
                    count.incrementAndGet();
                    return node.handle(request, caller);
                });
            }
            read(leader);
            int seconder = asked.get(1).get() > asked.get(2).get() ? 1 : 2;

            cluster.runUntil(() -> {
                slowDown(cluster.node(seconder));
                int before = asked.get(seconder).get();
                read(leader);
                return leader.transport().isSlow(cluster.node(seconder).id())
                        && asked.get(seconder).get() == before;
            });
        }
    }

    @Test
    void aStrangerStopsAskingASlowNodeThatTheMapPrefers() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            cluster.settle();
            Node slow = cluster.node(0);
            slow.save("first");
            var asked = new AtomicInteger();
            slow.tap(GroupRequestService.QUERY, (request, caller, node) -> {
                asked.incrementAndGet();
                return node.handle(request, caller);
            });
            cluster.runUntil(() -> {
                slowDown(slow);
                return cluster.node(1).leads() || cluster.node(2).leads();
            });

            // It is no longer very slow, which would have it avoided anyway.
            cluster.runUntil(() -> !slow.transport().isSwamped(slow.id()));
            read(cluster.node(3));

            assertThat(asked.get() <= 1 || !slow.transport().isSlow(slow.id()))
                    .as("it was asked %s times while it was slow", asked)
                    .isTrue();
        }
    }

    private static boolean hasUncommittedEntry(Envelope message) throws IOException {
        if (message.getKind() != Envelope.Kind.APPEND) {
            return false;
        }
        var append = AppendEntriesRequestProto.parseFrom(message.getBody().toByteArray());
        return append.getEntriesList().stream().anyMatch(entry -> entry.getIndex() > append.getLeaderCommit());
    }

    private static void read(Node reader) throws NotApplied {
        for (int i = 0; i < 5; i++) {
            assertThat(reader.items()).startsWith("first");
        }
    }

    private static void slowDown(Node node) {
        node.transport().ownConfirmations().addRound(Duration.ofMinutes(1));
    }
}
