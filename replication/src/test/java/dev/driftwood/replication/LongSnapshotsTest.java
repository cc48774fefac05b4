package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.Tap;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.RaftReplica;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongSnapshotsTest {
    /** Each fills a page of a snapshot. */
    private static final String ITEM = "item" + " ".repeat(512 << 10);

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
            for (int i = 0; i < PAGES || TestCluster.hasFirstSegment(leader); i++) {
                leader.save(ITEM);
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
                    leader.append(ITEM);
                    leader.append(ITEM);
                }
                return real.handle(page, caller);
            }));
            cluster.publish();
            cluster.runUntil(() -> transfers.get() > 0);

            cluster.runUntil(() -> transfers.get() > 1 || appliedAt(away) >= appliedAt(leader));
            long elections = leader.replica().orElseThrow().term() - term;
            assertThat((long) transfers.get()).isLessThanOrEqualTo(1 + elections);
        }
    }

    private static long appliedAt(Node node) {
        return node.replica().map(replica -> replica.context().index()).orElse(-1L);
    }
}
