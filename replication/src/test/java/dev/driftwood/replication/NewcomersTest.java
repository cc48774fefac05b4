package dev.driftwood.replication;

import static dev.driftwood.replication.TestCluster.PATIENCE;
import static dev.driftwood.replication.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.ratis.Votes;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.wire.Envelope;
import dev.driftwood.replication.wire.SnapshotReceipt;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A change of members ends, whatever its newcomer remembers or does. */
class NewcomersTest {
    private TestCluster cluster;
    private Node a;
    private Node b;
    private Node c;
    private Node newcomer;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder, 4);
        a = cluster.node(0);
        b = cluster.node(1);
        c = cluster.node(2);
        newcomer = cluster.node(3);
        cluster.spreadShardsOverFourNodes();
        cluster.settle();
        a.append("first");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aRestartedListenerIsPromotedEvenIfItsTimerWakesJustThen() throws Exception {
        newcomer.holdsItsFiles = false;
        cluster.want(a, b, newcomer);
        cluster.runUntil(() -> newcomer.replica()
                .filter(replica -> replica.context().roster().listeners().contains(newcomer.id()))
                .isPresent());
        newcomer.stop();
        newcomer.start();
        cluster.publish();
        cluster.runUntil(() -> newcomer.replica().isPresent());
        var server = Gates.serverOf(newcomer.replica().orElseThrow());
        var raced = new CompletableFuture<Void>();
        newcomer.tap(RaftReplica.MESSAGE, (request, caller, real) -> {
            if (!promotes(request) || raced.isDone()) {
                return real.handle(request, caller);
            }
            // The request is delivered by a thread that has the monitor which the timer is waiting for.
            synchronized (server) {
                await().atMost(PATIENCE)
                        .until(() ->
                                timerIsBlockedOn(server) || !server.getInfo().isListener());
                raced.complete(null);
                return real.handle(request, caller);
            }
        });

        newcomer.holdsItsFiles = true;
        cluster.settle();
        a.append("second");

        cluster.runUntil(() -> newcomer.localItems().contains("second"));
        assertThat(raced).isDone();
    }

    @Test
    void aNewcomerThatRemembersALaterTermJoins() throws Exception {
        cluster.want(a, b, newcomer);
        cluster.settle();
        cluster.runUntil(() -> c.replica().isEmpty());
        long later = a.replica().orElseThrow().term() + 5;
        c.stop();
        Votes.raiseTerm(c.shardFolder(), later);
        c.start();

        cluster.want(a, b, c);
        cluster.settle();

        assertThat(a.replica().orElseThrow().term()).isGreaterThan(later);
        cluster.runUntil(() -> c.localItems().contains("first"));
    }

    /** It has replayed the log, and a restart takes it back to a state from before its removal. */
    @Test
    void aVoterThatLeftAndCameBackMakesAMajorityAfterARestart() throws Exception {
        cluster.want(a, b, newcomer);
        cluster.settle();
        cluster.runUntil(() -> c.replica().isEmpty());
        cluster.want(a, b, c);
        cluster.settle();
        a.append("second");

        a.stop();
        c.stop();
        c.start();

        assertThat(b.items()).containsExactly("first", "second");
    }

    @Test
    void aNewcomerWhoseSnapshotIsAheadOfTheLeadersLastFlushJoins() throws Exception {
        for (int i = 0; i < 8; i++) {
            a.append("large" + " ".repeat(400_000));
        }
        Gates.compact(a.replica().orElseThrow());
        cluster.runUntil(() -> !TestCluster.hasFirstSegment(a));
        a.append("second");
        a.append("third");
        var needlessOffers = new AtomicInteger();
        newcomer.tap(RaftReplica.SNAPSHOT, (page, caller, real) -> {
            SnapshotReceipt receipt = real.handle(page, caller);
            if (page.getNumber() == 0 && receipt.getHolds()) {
                needlessOffers.incrementAndGet();
            }
            return receipt;
        });

        cluster.want(a, b, newcomer);
        cluster.settle();

        cluster.runUntil(() -> newcomer.localItems().contains("third"));
        // A leader that never finds where to go on from offers its snapshot thousands of times, until its next flush.
        assertThat(needlessOffers).hasValueLessThan(10);
    }

    @Test
    void aBusyGroupGivesUpOnANewcomerThatTakesNothing() throws Exception {
        var called = new AtomicBoolean();
        newcomer.tap(RaftReplica.MESSAGE, (request, caller, real) -> {
            if (request.getProgress().getGroup() == SHARD.value()) {
                throw new Refused("the disk is full");
            }
            return real.handle(request, caller);
        });
        // As when its disk is full, it answers what it holds and takes no page.
        newcomer.tap(RaftReplica.SNAPSHOT, (page, _, _) -> {
            called.set(true);
            if (page.getNumber() > 0) {
                throw new Refused("the disk is full");
            }
            return SnapshotReceipt.getDefaultInstance();
        });
        Gates.compact(a.replica().orElseThrow());
        cluster.want(a, b, newcomer);
        cluster.runUntil(called::get);

        // The leader can hand over only once the change has ended.
        cluster.want(b, a, c);
        Deadline patience = Deadline.after(PATIENCE);
        while (!b.leads() && !patience.hasPassed()) {
            try {
                a.append("busy");
            } catch (OutcomeUnknown _) {
                // The lead changed hands meanwhile.
            }
        }

        assertThat(b.leads()).as("the wanted leader leads").isTrue();
        assertThat(b.replica().orElseThrow().context().roster().voters()).isEqualTo(Set.of(a.id(), b.id(), c.id()));
        // The map lets the newcomer go, although no entry ever named it.
        cluster.settle();
    }

    private static boolean promotes(Envelope request) throws IOException {
        return request.getKind() == Envelope.Kind.APPEND
                && request.getProgress().getGroup() == SHARD.value()
                && AppendEntriesRequestProto.parseFrom(request.getBody().toByteArray()).getEntriesList().stream()
                        .map(LogEntryProto::getConfigurationEntry)
                        .anyMatch(members -> members.getPeersCount() == 4 && members.getOldPeersCount() == 0);
    }

    private static boolean timerIsBlockedOn(Object monitor) {
        return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, 0))
                .anyMatch(thread -> thread.getThreadName().endsWith("FollowerState")
                        && thread.getLockInfo() != null
                        && thread.getLockInfo().getIdentityHashCode() == System.identityHashCode(monitor));
    }
}
