package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.net.transport.Tap;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.wire.SnapshotReceipt;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongSnapshotsTest {
    private static final int ITEM_BYTES = 512 << 10;
    private static final int PAGES = 32;

    /** Twice as much is written during each transfer as a log usually keeps. */
    @Test
    void aReplicaCatchesUpThoughWritesGoOnWhileItIsSentTheState(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            Node away = cluster.node(2);
            leader.save("first");
            cluster.runUntil(() -> !away.localItems().isEmpty());
            away.stop();
            cluster.declareLost(away, true);
            for (int i = 0; i < PAGES || TestCluster.hasFirstSegment(leader); i++) {
                leader.save(item());
            }
            long term = leader.replica().orElseThrow().term();

            var transfers = new AtomicInteger();
            away.start(transport -> Tap.install(transport, RaftReplica.SNAPSHOT, (page, caller, real) -> {
                if (page.getNumber() == PAGES) {
                    transfers.incrementAndGet();
                }
                if (page.getNumber() > PAGES - 4 && page.getNumber() <= PAGES) {
                    // A heartbeat falls due, so it is the first message after the snapshot, and does not fit.
                    Deadline.after(TestCluster.PATIENCE).pause(Duration.ofMillis(450));
                }
                if (page.getNumber() > 0 && page.getNumber() <= PAGES) {
                    leader.append(item());
                    leader.append(item());
                }
                return real.handle(page, caller);
            }));
            cluster.declareLost(away, false);
            cluster.runUntil(() -> transfers.get() > 0);

            cluster.runUntil(() -> transfers.get() > 1 || appliedAt(away) >= appliedAt(leader));
            long elections = leader.replica().orElseThrow().term() - term;
            assertThat((long) transfers.get()).isLessThanOrEqualTo(1 + elections);
        }
    }

    @Test
    void aVoterThatWasAwayIsSentOnlyTheLogEvenByAnotherLeader(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node first = cluster.node(0);
            Node second = cluster.node(1);
            Node away = cluster.node(2);
            away.stop();
            for (int i = 0; i < 3 * PAGES; i++) {
                first.save(item());
            }
            cluster.want(second, first, away);
            cluster.settle();
            for (int i = 0; i < PAGES / 2; i++) {
                second.save(item());
            }
            var pages = new AtomicInteger();

            away.start(transport -> Tap.install(transport, RaftReplica.SNAPSHOT, (page, caller, real) -> {
                pages.incrementAndGet();
                return real.handle(page, caller);
            }));
            cluster.publish();

            cluster.runUntil(() -> appliedAt(away) >= appliedAt(second));
            assertThat(pages).hasValue(0);
            cluster.runUntil(() -> {
                second.save("more");
                return !TestCluster.hasFirstSegment(first) && !TestCluster.hasFirstSegment(second);
            });
        }
    }

    @Test
    void aTransferThatIsCutShortFiveTimesSendsLittleTwice(@TempDir Path folder) throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            Node other = cluster.node(1);
            Node away = cluster.node(2);
            away.stop();
            for (int i = 0; i < 2 * PAGES; i++) {
                leader.save(item());
            }
            int length = leader.length();
            // Only one sender is left, whichever end is restarted.
            other.stop();
            Gates.compact(leader.replica().orElseThrow());
            Gates.compactToOneTable(leader.replica().orElseThrow());
            cluster.runUntil(() -> !TestCluster.hasFirstSegment(leader));
            var taken = new AtomicLong();
            var allowed = new AtomicLong();
            Consumer<Transport> taps =
                    transport -> Tap.install(transport, RaftReplica.SNAPSHOT, (page, caller, real) -> {
                        if (taken.get() >= allowed.get()) {
                            throw new Refused("one end is about to crash");
                        }
                        SnapshotReceipt receipt = real.handle(page, caller);
                        taken.addAndGet(page.getBytes().size());
                        return receipt;
                    });
            away.start(taps);

            for (Node crashing : List.of(away, leader, away, leader, away)) {
                allowed.addAndGet(10 * ITEM_BYTES);
                cluster.runUntil(() -> taken.get() >= allowed.get());
                crashing.stop();
                crashing.start(taps);
                cluster.publish();
            }
            allowed.set(Long.MAX_VALUE);

            cluster.runUntil(() -> away.localItems().size() == length);
            assertThat(away.localItems().equals(leader.localItems()))
                    .as("it has the same items")
                    .isTrue();
            assertThat(taken.get()).isLessThan((long) length * ITEM_BYTES * 11 / 10);
            assertThat(away.shardFolder().resolve("received")).doesNotExist();
        }
    }

    /** It fills a page of a snapshot, and cannot be compressed. */
    private static String item() {
        byte[] noise = new byte[ITEM_BYTES / 4 * 3];
        ThreadLocalRandom.current().nextBytes(noise);
        return "item " + Base64.getEncoder().encodeToString(noise);
    }

    private static long appliedAt(Node node) {
        return node.replica().map(replica -> replica.context().index()).orElse(-1L);
    }
}
