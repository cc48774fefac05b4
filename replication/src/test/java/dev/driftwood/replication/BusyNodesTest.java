package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.BatchingPolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that are busy leave gaps between entries, and let one follower lag. No caller can tell. */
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
    void theGapFollowsTheSchedulingDelayUpToABound() {
        assertThat(gapAt(Duration.ofNanos(100_000))).isZero();
        assertThat(gapAt(Duration.ofNanos(500_000))).isPositive().isLessThan(Duration.ofMillis(50));
        assertThat(gapAt(Duration.ofSeconds(1))).isBetween(Duration.ofMillis(50), Duration.ofMillis(100));
    }

    @Test
    void andTheGapBetweenRoundsFollowsTheWaitForACore() {
        assertThat(roundGapAt(Duration.ofMillis(40))).isZero();
        assertThat(roundGapAt(Duration.ofMillis(70))).isEqualTo(Duration.ofMillis(20));
        assertThat(roundGapAt(Duration.ofSeconds(5))).isEqualTo(Duration.ofMillis(50));
    }

    private static Duration roundGapAt(Duration backlog) {
        return new BatchingPolicy(() -> Duration.ZERO, () -> backlog).roundGap();
    }

    private static Duration gapAt(Duration schedulingDelay) {
        return new BatchingPolicy(() -> schedulingDelay).gap();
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

    private static BatchingPolicy alwaysBusy() {
        return new BatchingPolicy(() -> Duration.ofMillis(20), () -> Duration.ofMillis(60));
    }
}
