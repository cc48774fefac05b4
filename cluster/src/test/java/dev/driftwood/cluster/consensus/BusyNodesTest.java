package dev.driftwood.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.consensus.TestCluster.Node;
import dev.driftwood.cluster.consensus.ratis.Thrift;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes whose cores are busy leave gaps between entries, and let one follower lag. No caller can tell. */
class BusyNodesTest {
    @TempDir
    Path folder;

    @Test
    void everyWriteIsAppliedOnceAndSeenEverywhereWhileTheLeadGoesRound() throws Exception {
        var done = new AtomicBoolean();
        try (var cluster = new TestCluster(folder, 3, alwaysBusy());
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.settle();
            var writers = new ArrayList<Future<Integer>>();
            for (int i = 0; i < 6; i++) {
                writers.add(threads.submit(writer(cluster.node(i % 3), cluster.node(i / 2), done)));
            }

            try {
                for (int i = 1; i <= 3; i++) {
                    Node leader = cluster.node(i % 3);
                    int before = leader.length();
                    cluster.runUntil(() -> leader.length() > before + 100);
                    cluster.want(leader, cluster.node((i + 1) % 3), cluster.node((i + 2) % 3));
                    cluster.settle();
                }
            } finally {
                done.set(true);
            }

            int written = 0;
            for (Future<Integer> writer : writers) {
                written += writer.get();
            }
            assertThat(cluster.node(0).length()).isEqualTo(written);
        }
    }

    @Test
    void theSpareCatchesUpUnaskedAndStandsInForEitherFollower() throws Exception {
        try (var cluster = new TestCluster(folder, 3, alwaysBusy())) {
            cluster.settle();
            Node leader = cluster.node(0);
            for (int i = 1; i <= 2; i++) {
                Node follower = cluster.node(i);
                appendSome(leader);
                int length = leader.length();
                cluster.runUntil(() -> follower.localItems().size() == length);

                follower.stop();
                appendSome(leader);

                assertThat(cluster.node(3 - i).length()).isEqualTo(leader.length());
                cluster.runUntil(follower.start().groups()::isReady);
            }
        }
    }

    @Test
    void theGapGrowsWhileTheCoresAreBusyAndIsGoneAfterARest() {
        var clock = new AtomicLong();
        var cpu = new AtomicLong();
        var thrift = new Thrift(clock::get, cpu::get, 2);
        long second = Duration.ofSeconds(1).toNanos();

        clock.addAndGet(second);
        cpu.addAndGet(second);
        assertThat(thrift.gap()).isZero();

        for (int i = 0; i < 100; i++) {
            clock.addAndGet(second);
            cpu.addAndGet(second * 8 / 5);
            assertThat(thrift.gap()).isPositive().isLessThan(Duration.ofMillis(50));
        }
        for (int i = 0; i < 100; i++) {
            clock.addAndGet(second);
            cpu.addAndGet(2 * second);
            assertThat(thrift.gap()).isPositive().isLessThan(Duration.ofMillis(100));
        }
        assertThat(thrift.gap()).isGreaterThan(Duration.ofMillis(50));

        clock.addAndGet(2 * second);
        assertThat(thrift.gap()).isZero();
    }

    /** Writes through one node, and reads through another. Returns how many items it added. */
    private static Callable<Integer> writer(Node writing, Node reading, AtomicBoolean done) {
        return () -> {
            int count = 0;
            for (; !done.get(); count++) {
                int saved = writing.append("item");
                assertThat(reading.length()).isGreaterThanOrEqualTo(saved);
            }
            return count;
        };
    }

    private static void appendSome(Node node) throws GroupFailure {
        for (int i = 0; i < 100; i++) {
            node.append("item");
        }
    }

    private static Thrift alwaysBusy() {
        return new Thrift(System::nanoTime, System::nanoTime, 1);
    }
}
