package dev.driftwood.replication;

import static dev.driftwood.replication.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.ratis.BatchingPolicy;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.wire.Applied;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The real binding under late, repeated and reordered messages, cuts, moves, a split and restarts. A seed fixes the faults
 * but not their timing. {@code -Dfaults.seed=N} runs another.
 */
class RandomFaultsTest {
    private static final int NODES = 5;
    private static final int KEYS = 8;
    private static final int FAULTS = 30;

    private final List<Node> nodes = new ArrayList<>();
    private volatile boolean over;

    static List<Long> seeds() {
        return Optional.ofNullable(Long.getLong("faults.seed")).map(List::of).orElse(List.of(1L, 2L));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void replicasGoByTheirLogsAndEndAlikeWithEverySavedWrite(long seed, @TempDir Path folder) throws Exception {
        // With an odd seed the nodes take themselves for busy, and so are slow to tell of commits.
        try (var cluster = new TestCluster(folder, NODES, new BatchingPolicy(() -> Duration.ofMillis(seed % 2)));
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, NODES).mapToObj(cluster::node).forEach(nodes::add);
            cluster.foundAnotherShard(nodes.get(2), nodes.get(3), nodes.get(4));
            cluster.settle();
            var network = new UnrulyNetwork(seed);
            nodes.forEach(network::surround);
            var clients = IntStream.range(0, KEYS)
                    .mapToObj(key -> threads.submit(() -> new Client("key-" + key).run()))
                    .toList();
            try {
                var random = new Random(seed);
                for (int fault = 0; fault < FAULTS; fault++) {
                    inflict(random, fault, cluster, network);
                    var next = Deadline.after(Duration.ofMillis(300 + random.nextInt(2200)));
                    cluster.runUntil(() -> votersAreThoseOfTheLogs() && next.hasPassed());
                }
                network.calmDown();
                cluster.settle();
            } finally {
                over = true;
            }
            for (var client : clients) {
                client.get().checkAfterwards();
            }
            cluster.runUntil(() -> votersAreThoseOfTheLogs() && replicasAreLevel());
            assertThat(network.repeats).hasPositiveValue();
        }
    }

    private void inflict(Random random, int number, TestCluster cluster, UnrulyNetwork network) throws IOException {
        var some = new ArrayList<>(nodes);
        Collections.shuffle(some, random);
        Node leader = nodes.stream().filter(Node::leads).findAny().orElse(some.getFirst());
        if (number >= FAULTS / 2
                && leader.replica().filter(parent -> parent.splits().isEmpty()).isPresent()) {
            trySplit(leader);
        }
        switch (random.nextInt(8)) {
            case 0, 1 -> {
                network.heal();
                some.remove(leader);
                some.forEach(other -> network.cut(leader, other));
                // The leader stays a voter, and so has a move to learn of when it returns.
                cluster.want(some.get(0), some.get(1), leader);
            }
            case 2 -> network.cut(some.get(0), some.get(1));
            case 3 -> cluster.want(some.get(0), some.get(1), some.get(2));
            case 4 -> {
                some.getFirst().stop();
                network.surround(some.getFirst().start());
                cluster.publish();
            }
            case 5 -> {}
            default -> network.heal();
        }
        nodes.stream()
                .flatMap(node -> node.replica().stream())
                .flatMap(parent -> parent.splits().stream())
                .findAny()
                .ifPresent(cluster::hearOf);
    }

    private static void trySplit(Node through) {
        try {
            through.groups().split(TestCluster.SHARD, Deadline.after(Duration.ofMillis(200)));
        } catch (GroupFailure _) {
            // It is moving, or the split goes ahead without this call.
        }
    }

    private boolean votersAreThoseOfTheLogs() throws ReflectiveOperationException {
        for (Node node : nodes) {
            for (Replica replica : node.groups().replicas()) {
                RaftServer.Division server = Gates.serverOf(replica);
                assertThat(Gates.betweenMessages(replica, () -> configurationAfterTheOneInUse(server)))
                        .as("a configuration that %s has forgotten", server)
                        .isEmpty();
            }
        }
        return true;
    }

    private static Optional<LogEntryProto> configurationAfterTheOneInUse(RaftServer.Division server) {
        synchronized (server) {
            RaftLog log = server.getRaftLog();
            try {
                for (long index = server.getRaftConf().getLogEntryIndex() + 1; index < log.getNextIndex(); index++) {
                    LogEntryProto entry = log.get(index);
                    if (entry != null && entry.hasConfigurationEntry()) {
                        return Optional.of(entry);
                    }
                }
            } catch (IOException | IllegalStateException _) {
                // The replica has just closed.
            }
            return Optional.empty();
        }
    }

    /** An {@link Applied} has the last entry, the voters, and a digest of all the entries. */
    private boolean replicasAreLevel() {
        return List.of(TestCluster.SHARD, new ShardId(2)).stream().allMatch(shard -> {
            Set<Applied> states = nodes.stream()
                    .flatMap(node -> node.replica(shard).stream())
                    .map(Gates::applied)
                    .collect(Collectors.toSet());
            return states.size() <= 1;
        });
    }

    /** The only writer of one count, which so is at least what was saved, and at most what may have been. */
    private final class Client {
        private final ByteString key;
        private int least;
        private int most;

        Client(String key) {
            this.key = ByteString.copyFromUtf8(key);
        }

        Client run() throws InterruptedException {
            while (!over) {
                var random = ThreadLocalRandom.current();
                Node node = nodes.get(random.nextInt(NODES));
                var deadline = Deadline.after(Duration.ofMillis(20 + random.nextInt(500)));
                try {
                    if (node.isRunning() && random.nextBoolean()) {
                        write(node, deadline);
                    } else if (node.isRunning()) {
                        read(node, deadline);
                    }
                } catch (NotApplied _) {
                    // No answer is not a wrong one.
                } catch (OutcomeUnknown _) {
                    most++;
                }
                Thread.sleep(random.nextInt(40));
            }
            return this;
        }

        void checkAfterwards() throws GroupFailure {
            read(nodes.getFirst(), Deadline.after(PATIENCE));
            write(nodes.getLast(), Deadline.after(PATIENCE));
        }

        private void write(Node node, Deadline deadline) throws NotApplied, OutcomeUnknown {
            ByteString count = node.groups().propose(KeyHash.of(key.toByteArray()), Tallies.ID, key, deadline);
            least++;
            most++;
            see(count);
        }

        private void read(Node node, Deadline deadline) throws NotApplied {
            see(node.groups().query(KeyHash.of(key.toByteArray()), Tallies.ID, key, deadline));
        }

        private void see(ByteString text) {
            int count = Integer.parseInt(text.toStringUtf8());
            assertThat(count).as("the count of %s", key.toStringUtf8()).isBetween(least, most);
            least = count;
        }
    }
}
