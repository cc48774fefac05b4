package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.TestCluster.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RatisGroupsTest {
    private static final Duration BRIEFLY = Duration.ofMillis(700);

    @TempDir
    Path folder;

    @Test
    void everyNodeReadsEveryWriteThatWasSavedBeforeItAsked() throws Exception {
        try (var cluster = new TestCluster(folder, 4);
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.settle();
            List<Callable<Integer>> clients = IntStream.range(0, 400)
                    .<Callable<Integer>>mapToObj(i -> () -> {
                        int length = cluster.node(i % 4).append("item " + i);
                        assertThat(cluster.node(i / 4 % 4).length()).isGreaterThanOrEqualTo(length);
                        return length;
                    })
                    .toList();
            List<Future<Integer>> lengths = threads.invokeAll(clients);

            List<String> items = cluster.node(3).items();
            assertThat(items).hasSize(400);
            for (int i = 0; i < 400; i++) {
                assertThat(items.get(lengths.get(i).get() - 1)).isEqualTo("item " + i);
            }
            assertThat(cluster.node(0).replica().orElseThrow().context().index())
                    .as("entries used for 400 commands")
                    .isLessThan(400);
        }
    }

    @Test
    void aCommandThatTheLeadersGateSendsBackIsSentAgainAndAppliesOnce() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            var asked = new AtomicInteger();
            var openPasses = new AtomicInteger();
            for (int number = 0; number < 3; number++) {
                cluster.node(number).groups().guardWith((_, _, _) -> {
                    if (asked.incrementAndGet() <= 2) {
                        return Optional.empty();
                    }
                    openPasses.incrementAndGet();
                    return Optional.of(openPasses::decrementAndGet);
                });
            }

            cluster.node(1).append("held");

            assertThat(asked).hasValueGreaterThan(2);
            assertThat(openPasses).hasValue(0);
            assertThat(cluster.node(2).items()).containsExactly("held");
        }
    }

    @Test
    void aLeaderWithoutAMajorityAnswersNothingAndSaysWhatMayStillApply() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            leader.append("saved");
            assertThat(leader.length()).isEqualTo(1);
            cluster.node(1).stop();
            cluster.node(2).stop();

            assertThatThrownBy(() -> leader.query(Lists.HOW_LONG, Duration.ofMillis(100)))
                    .isInstanceOf(NotApplied.class);
            Throwable early = catchThrowable(() -> leader.append("early", BRIEFLY));
            assertThat(early).isInstanceOf(GroupFailure.class);
            cluster.runUntil(() -> !leader.leads());
            assertThatThrownBy(() -> leader.append("late", BRIEFLY)).isInstanceOf(NotApplied.class);

            cluster.node(1).start();
            cluster.node(2).start();
            cluster.settle();
            // Only this node's log has the entry, if it got that far, and a later leader may or may not have kept it.
            assertThat(leader.items())
                    .isIn(
                            early instanceof OutcomeUnknown ? List.of("saved", "early") : List.of("saved"),
                            List.of("saved"));
        }
    }

    @Test
    void aPulseCountsOnlyFromTheLeaderAndOnlyWhereTheFollowerStands() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            Node follower = cluster.node(1);
            leader.append("saved");
            Replica led = leader.replica().orElseThrow();
            cluster.runUntil(() ->
                    leader.isConfirmedBy(follower, led.term(), led.context().index()));
            long term = led.term();
            long index = led.context().index();

            assertThat(leader.isConfirmedBy(follower, term - 1, index))
                    .as("an earlier term")
                    .isFalse();
            assertThat(leader.isConfirmedBy(follower, term, index + 1000))
                    .as("an entry that it lacks")
                    .isFalse();
            assertThat(cluster.node(2).isConfirmedBy(follower, term, index))
                    .as("another follower")
                    .isFalse();

            // No read is made, so only a heartbeat can tell the follower that this is committed.
            leader.append("after a rest");
            cluster.runUntil(() -> follower.localItems().contains("after a rest"));
        }
    }

    @Test
    void aQuietGroupKeepsItsLeaderAndStillReplacesOneThatFallsSilent() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            leader.append("saved");
            long term = leader.replica().orElseThrow().term();
            await().during(Duration.ofSeconds(7)).atMost(TestCluster.PATIENCE).until(leader::leads);
            assertThat(leader.replica().orElseThrow().term()).isEqualTo(term);

            // Its port stays open, so only the followers' timers can tell.
            leader.groups().close();

            cluster.runUntil(() -> cluster.node(1).leads() || cluster.node(2).leads());
        }
    }

    @Test
    void aNewcomerVotesOnlyOnceItIsReadyAndTheReplicaThatItReplacesIsDeleted() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            cluster.settle();
            Node leaving = cluster.node(0);
            Node newcomer = cluster.node(3);
            leaving.append("before");
            newcomer.holdsItsFiles = false;
            cluster.want(newcomer, cluster.node(1), cluster.node(2));
            cluster.runUntil(() -> newcomer.replica()
                    .filter(replica -> replica.context().roster().listeners().equals(Set.of(newcomer.id())))
                    .isPresent());
            cluster.runUntil(() -> cluster.node(1).leads() || cluster.node(2).leads());
            newcomer.append("during");
            assertThat(newcomer.items()).containsExactly("before", "during");
            assertThat(newcomer.replica().orElseThrow().context().roster().voters())
                    .contains(leaving.id())
                    .doesNotContain(newcomer.id());

            newcomer.holdsItsFiles = true;
            cluster.settle();
            cluster.runUntil(() -> leaving.replica().isEmpty()
                    && !Files.exists(leaving.shardFolder().resolve("state")));

            // It can be asked back, and restart in between without being taken for an old disk.
            leaving.stop();
            leaving.start();
            cluster.want(leaving, newcomer, cluster.node(1));
            cluster.settle();
            leaving.append("after");
            assertThat(leaving.localItems()).containsExactly("before", "during", "after");
        }
    }

    @Test
    void theLogIsCompactedAndAReplicaThatItNoLongerReachesGetsTheState() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Node leader = cluster.node(0);
            Node away = cluster.node(2);
            leader.append("first");
            cluster.runUntil(() -> away.localItems().size() == 1);
            away.stop();
            cluster.declareLost(away, true);
            int written = 1;
            while (hasFirstSegment(leader) || hasFirstSegment(cluster.node(1))) {
                assertThat(written)
                        .as("writes of half a MiB without compaction")
                        .isLessThan(1000);
                written = leader.append(written + " ".repeat(512 << 10));
            }

            away.start();
            cluster.declareLost(away, false);
            List<String> items = leader.items();
            cluster.runUntil(() -> away.localItems().equals(items));
            assertThat(hasFirstSegment(away)).isFalse();

            away.stop();
            away.start();
            cluster.want(away, leader, cluster.node(1));
            cluster.settle();
            assertThat(away.append("last")).isEqualTo(written + 1);
        }
    }

    @Test
    void aLeaderThatOnceVotedForALongerNameStillSendsItsState() throws Exception {
        try (var cluster = new TestCluster(folder, 4)) {
            Node voter = cluster.node(0);
            Node other = cluster.node(1);
            Node newcomer = cluster.node(3);
            Node longer = cluster.startAnother("a-much-longer-name");
            cluster.want(longer, voter, other);
            cluster.settle();
            while (hasFirstSegment(voter)) {
                longer.append("filler" + " ".repeat(512 << 10));
            }

            voter.stop();
            voter.start();
            cluster.want(voter, other, longer);
            cluster.settle();
            cluster.want(voter, other, newcomer);
            cluster.settle();

            assertThat(newcomer.localItems()).isEqualTo(voter.items());
        }
    }

    @Test
    void aCommandThatIsTooLargeOrForAnUnknownMachineIsRefused() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            cluster.settle();
            Node node = cluster.node(0);
            assertThat(node.append(" ".repeat(Groups.MAX_COMMAND_BYTES))).isEqualTo(1);
            assertThatThrownBy(() -> node.append(" ".repeat(Groups.MAX_COMMAND_BYTES + 1)))
                    .isInstanceOf(NotApplied.class);
            var deadline = Deadline.after(TestCluster.PATIENCE);
            assertThatThrownBy(() ->
                            node.groups().propose(TestCluster.SHARD, new MachineId(8), ByteString.EMPTY, deadline))
                    .isInstanceOf(NotApplied.class);
            node.stop();
            assertThat(node.start().length()).isEqualTo(1);
        }
    }

    private static boolean hasFirstSegment(Node node) throws Exception {
        try (var homes = Files.newDirectoryStream(node.shardFolder(), "*-*");
                var segments = Files.newDirectoryStream(
                        homes.iterator().next().resolve("current"), "log_{0-*,inprogress_0}")) {
            return segments.iterator().hasNext();
        }
    }
}
