package dev.driftwood.replication;

import static dev.driftwood.replication.TestCluster.PATIENCE;
import static dev.driftwood.replication.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.replica.LocalReplica;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Unless it is told, the map never hears of these splits, as when its own group has no majority. So calls for the child are redirected. */
class SplitsTest {
    private static final ShardId CHILD = new ShardId(2);
    private static final List<String> KEYS =
            IntStream.range(0, 8).mapToObj(i -> "key-" + i).toList();

    /** How far a node has got. */
    enum Step {
        FROZEN,
        SEEDED,
        CHILD_ELECTED;

        boolean isReachedBy(Node node) {
            return switch (this) {
                case FROZEN ->
                    has(node, SHARD, parent -> !parent.context().range().equals(HashRange.ALL));
                case SEEDED -> has(node, CHILD, child -> child.context().index() >= 0);
                case CHILD_ELECTED -> has(node, CHILD, child -> child.term() > 0);
            };
        }
    }

    @TempDir
    Path folder;

    private TestCluster cluster;
    private Node a;
    private Node b;
    private Node c;
    private Node outsider;

    @BeforeEach
    void startWithEveryKeyAtOne() throws IOException, GroupFailure {
        cluster = new TestCluster(folder, 4);
        a = cluster.node(0);
        b = cluster.node(1);
        c = cluster.node(2);
        outsider = cluster.node(3);
        cluster.settle();
        assertThat(KEYS)
                .map(key -> HashRange.ALL.lowerHalf().contains(KeyHash.of(key)))
                .contains(true, false);
        assertEveryKeyRisesTo(1);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void noWriteIsLostOrRepeatedAndNoReadIsStale() throws Exception {
        var over = new AtomicBoolean();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var clients = KEYS.stream()
                    .map(key -> threads.submit(() -> {
                        for (int count = 2, afterwards = 0; afterwards < 3; count++, afterwards += over.get() ? 1 : 0) {
                            assertThat(raise(key)).isEqualTo(count);
                            assertThat(read(key, cluster.node(count % 4))).isEqualTo(count);
                        }
                        return key;
                    }))
                    .toList();
            try {
                split();
                until(() -> hasSplit(a) && hasSplit(b) && hasSplit(c));
            } finally {
                over.set(true);
            }
            for (var client : clients) {
                client.get();
            }
        }
        assertThatThrownBy(this::split).as("a repeat").isInstanceOf(NotApplied.class);
        assertThat(a.replica(CHILD).orElseThrow().context().range()).isEqualTo(HashRange.ALL.upperHalf());
    }

    @ParameterizedTest
    @CsvSource({"FROZEN, false", "SEEDED, false", "CHILD_ELECTED, false", "FROZEN, true", "SEEDED, true"})
    void anyMajorityFinishesIt(Step step, boolean allStop) throws Exception {
        if (allStop) {
            // Two of the three can start by themselves only if the fourth node is their witness.
            cluster.spreadShardsOverFourNodes();
        }
        split();
        until(() -> step.isReachedBy(a));
        (allStop ? List.of(a, b, c) : List.of(a)).parallelStream().forEach(Node::stop);
        if (allStop) {
            b.start();
            c.start();
        }

        until(() -> hasSplit(b) && hasSplit(c));
        assertEveryKeyRisesTo(2);
    }

    @Test
    void aReplicaThatSleptThroughItMakesAMajorityOfBothHalves() throws Exception {
        c.stop();
        split();
        until(() -> hasSplit(a) && hasSplit(b));
        assertEveryKeyRisesTo(2);
        // Far enough that the sleeper is sent the parent's state, and never sees it frozen.
        outgrowTheLog();
        a.stop();
        c.start();

        until(() ->
                c.replica(CHILD).filter(child -> child.context().index() >= 0).isPresent());
        assertEveryKeyRisesTo(3);
    }

    @Test
    void aLastCopyThatSleptThroughTwoSplitsStillHasEveryKey() throws Exception {
        until(() -> has(
                c, SHARD, own -> own.context().equals(a.replica().orElseThrow().context())));
        c.stop();
        for (ShardId parent : List.of(SHARD, CHILD)) {
            outsider.groups().split(parent, Deadline.after(PATIENCE));
            until(() -> has(a, parent, split -> !split.splits().isEmpty()));
            cluster.hearOf(a.replica(parent).orElseThrow().splits().getFirst());
        }

        reviveFromC();

        assertEveryKeyRisesTo(2);
        assertThat(c.replica().orElseThrow().context().range()).isEqualTo(HashRange.ALL.lowerHalf());
    }

    @Test
    void aLastCopyThatSleptThroughASplitKeepsTheHalfThatTheNewcomerLacks() throws Exception {
        splitWhileCSleepsAndBeginAMove();

        reviveFromC();

        cluster.want(c);
        assertEveryKeyRisesTo(2);
    }

    @Test
    void theHalfThatTheNewcomerHasKeepsItsLaterWrites() throws Exception {
        String key = keyIn(HashRange.ALL.lowerHalf());
        splitWhileCSleepsAndBeginAMove();
        assertThat(raise(key)).isEqualTo(2);
        assertThat(read(key, a)).isEqualTo(2);
        until(() -> isLevelWithA(outsider));

        reviveFromC();

        cluster.want(c);
        assertThat(read(key, outsider)).as("the newcomer's write").isEqualTo(2);
        assertThat(raise(keyIn(HashRange.ALL.upperHalf())))
                .as("the sleeper's half")
                .isEqualTo(2);
    }

    @Test
    void aSleeperKeepsTheHalfThatOnlyTheNewcomerKnowsToHaveBeenSplitOff() throws Exception {
        until(() -> isLevelWithA(c));
        c.stop();
        split();
        until(() -> hasSplit(a));
        beginAMove();
        cluster.runUntil(() -> hasSplit(outsider));

        assertThat(reviveFromC()).contains(SHARD, CHILD);

        cluster.hearOf(outsider.replica().orElseThrow().splits().getFirst());
        assertEveryKeyRisesTo(2);
    }

    /** The newcomer holds no replica of the child, and the map is slow to hear that it has become its voter. */
    @Test
    void ifBothSurvivorsSleptThroughASplitTheLaterHasBothHalves() throws Exception {
        until(() -> isLevelWithA(c));
        c.stop();
        beginAMove();
        assertEveryKeyRisesTo(2);
        until(() -> isLevelWithA(outsider));
        outsider.stop();
        cluster.runUntil(
                () -> has(a, SHARD, own -> own.context().roster().listeners().isEmpty()));
        a.groups().split(SHARD, Deadline.after(PATIENCE));
        until(() -> hasSplit(a));
        cluster.hearOf(a.replica().orElseThrow().splits().getFirst());
        List.of(a, b).forEach(Node::stop);
        outsider.start();

        assertThat(reviveFromC()).contains(SHARD, CHILD);

        assertThat(outsider.replica(CHILD).orElseThrow().context().roster().voters())
                .containsExactly(outsider.id());
        // Whether it has opened an empty replica by now depends on its maintenance thread.
        assertThat(Step.SEEDED.isReachedBy(c)).as("the older copy has a half").isFalse();
        assertEveryKeyRisesTo(3);
    }

    @Test
    void aSleeperKeepsEveryShardThatWasSplitOffItsCopy() throws Exception {
        until(() -> isLevelWithA(c));
        c.stop();
        for (ShardId parent : List.of(SHARD, CHILD, SHARD)) {
            int earlier = a.replica(parent).orElseThrow().splits().size();
            outsider.groups().split(parent, Deadline.after(PATIENCE));
            until(() -> has(a, parent, split -> split.splits().size() > earlier));
            cluster.hearOf(a.replica(parent).orElseThrow().splits().getLast());
        }
        beginAMove();
        until(() -> isLevelWithA(outsider));

        assertThat(reviveFromC()).hasSize(4);

        assertThat(reviveFromC()).as("asked again").isEmpty();
        assertEveryKeyRisesTo(2);
    }

    @Test
    void aChildIsNotRevivedEmptyBesideAParentThatHasKeptItsMajority() throws Exception {
        splitWhileCSleepsAndBeginAMove();
        outsider.holdsItsFiles = true;
        cluster.settle();
        List.of(a, b, outsider).forEach(Node::stop);
        c.start();
        cluster.publish();

        assertThatThrownBy(this::reviveFromC).as("while a node is silent").hasMessageContaining("n3");
        outsider.start();
        assertThat(reviveFromC()).containsExactly(CHILD);

        // The newcomer has passed through the split, and may have kept a later copy than the sleeper's.
        assertThat(read(
                        keyIn(HashRange.ALL.upperHalf()),
                        outsider.replica(CHILD).isPresent() ? outsider : c))
                .isEqualTo(1);
    }

    @Test
    void aSleeperThatTheParentHasLeftKeepsTheChildsKeysUntilTheChildIsWhole() throws Exception {
        until(() -> isLevelWithA(c));
        c.stop();
        split();
        until(() -> hasSplit(a));
        cluster.want(a, b, outsider);
        cluster.settle();
        var isCutOff = new AtomicBoolean(true);
        c.start(transport -> transport.refuseCallsFrom(node -> isCutOff.get() && !node.equals(outsider.id())));
        cluster.publish();

        until(() -> Files.exists(c.shardFolder().resolve("removed")));
        assertThat(c.shardFolder().resolve("kept")).isDirectory();

        isCutOff.set(false);
        until(() -> Files.notExists(c.shardFolder().resolve("kept")));
        assertThat(c.replica(CHILD).orElseThrow().context().index()).isPositive();
    }

    /** Once the parent answers again, the sleeper deletes its replica, which is the last that has the child's keys. */
    @Test
    void aParentThatHasMovedAwayFromTheSleeperIsNotRevivedBeforeItsChild() throws Exception {
        until(() -> isLevelWithA(c));
        c.stop();
        split();
        until(() -> hasSplit(a));
        cluster.hearOf(a.replica().orElseThrow().splits().getFirst());
        cluster.want(a, b, outsider);
        cluster.settle();
        List.of(a, b).forEach(Node::stop);
        outsider.groups().witnesses().giveUpOn(Set.of(a.id(), b.id(), c.id()));

        assertThatThrownBy(() -> outsider.revive(a.id().name(), b.id().name())).isInstanceOf(NotApplied.class);

        assertThat(outsider.replica().orElseThrow().context().roster().voters())
                .as("the parent's voters, while the sleeper is down")
                .contains(a.id(), b.id());
        assertThat(reviveFromC()).contains(SHARD, CHILD);
        cluster.want(outsider);
        assertEveryKeyRisesTo(2);
    }

    @Test
    void aFormerHolderOfTheParentKeepsAChildWhoseLastHolderHasNothing() throws Exception {
        until(() -> isLevelWithA(c));
        c.stop();
        cluster.want(a, b, outsider);
        cluster.settle();
        until(() -> isLevelWithA(outsider));
        LogPosition end = Gates.shutAtEnd((LocalReplica) outsider.replica().orElseThrow());
        outsider.stop();
        Gates.discard(SHARD, outsider.shardFolder(), end);
        a.groups().split(SHARD, Deadline.after(PATIENCE));
        until(() -> hasSplit(a));
        cluster.hearOf(a.replica().orElseThrow().splits().getFirst());
        List.of(a, b).forEach(Node::stop);
        outsider.start();

        assertThat(reviveFromC()).contains(SHARD, CHILD);

        assertThat(read(keyIn(HashRange.ALL.upperHalf()), c)).isEqualTo(1);
    }

    @Test
    void aParentThatHasKeptItsMajorityDoesNotOverwriteTheLastCopyOfItsChild() throws Exception {
        cluster.addTwoWitnesses();
        splitWhileCSleepsAndBeginAMove();

        wakeCBesideTheParentAlone();

        assertThat(reviveFromC()).containsExactly(CHILD);
        assertThat(read(keyIn(HashRange.ALL.upperHalf()), c)).isEqualTo(1);
        assertEveryKeyRisesTo(2);
    }

    /** The parent's log is too short for the sleeper, which therefore never sees it frozen. */
    @Test
    void aSleeperThatHasNotHeardOfTheSplitKeepsTheLastCopyOfTheChild() throws Exception {
        cluster.addTwoWitnesses();
        until(() -> isLevelWithA(c));
        c.stop();
        split();
        until(() -> hasSplit(a));
        outgrowTheLog();
        until(() -> !TestCluster.hasFirstSegment(a));
        beginAMove();

        wakeCBesideTheParentAlone();

        cluster.hearOf(outsider.replica().orElseThrow().splits().getFirst());
        reviveFromC();
        assertThat(read(keyIn(HashRange.ALL.upperHalf()), c)).as("its half").isEqualTo(1);
    }

    @Test
    void aFormerHolderThatSleptThroughASplitHasBothHalves() throws Exception {
        cluster.addTwoWitnesses();
        until(() -> isLevelWithA(c));
        c.stop();
        assertEveryKeyRisesTo(2);
        cluster.moveAndStop(b, a, c, outsider);
        split();
        until(() -> hasSplit(a));
        cluster.hearOf(a.replica().orElseThrow().splits().getFirst());
        List.of(a, outsider).forEach(Node::stop);
        b.start();
        c.start();
        cluster.publish();

        c.revive(a.id().name(), outsider.id().name());

        for (String key : KEYS) {
            assertThat(read(key, b)).as(key).isEqualTo(2);
        }
    }

    /** Returns once the parent's leader has brought the sleeper past the split. */
    private void wakeCBesideTheParentAlone() throws IOException {
        outsider.holdsItsFiles = true;
        cluster.settle();
        List.of(a, b, outsider).forEach(Node::stop);
        c.start();
        cluster.publish();
        outsider.start();
        until(() -> hasSplit(c));
    }

    /** A reader keeps the parent from closing, so the first call stops while the node seems not to have it. */
    @Test
    void aSecondRevivalDoesNotFindTheChildEmptyWhileTheFirstHasItsParentClosed() throws Exception {
        until(() -> isLevelWithA(c));
        c.stop();
        split();
        until(() -> hasSplit(a));
        cluster.hearOf(a.replica().orElseThrow().splits().getFirst());
        List.of(a, b).forEach(Node::stop);
        c.start();
        cluster.publish();
        c.groups().witnesses().giveUpOn(Set.of(a.id(), b.id()));
        until(() -> c.replica().isPresent() && c.replica(CHILD).isPresent());

        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var first = c.replica().orElseThrow().read(Tallies.ID, (_, _) -> {
                var call = threads.submit(() -> c.revive("n0", "n1"));
                until(() -> c.replica().isEmpty());
                assertThatThrownBy(() -> c.reviveWithin(Duration.ofSeconds(5), "n0", "n1"))
                        .isInstanceOf(NotApplied.class);
                return call;
            });
            first.get();
        }

        assertEveryKeyRisesTo(2);
    }

    private void outgrowTheLog() throws GroupFailure {
        cluster.declareLost(c, true);
        String padding = " ".repeat(Groups.MAX_COMMAND_BYTES - 100);
        for (int i = 0; i < 40; i++) {
            a.append(padding);
        }
        until(() -> !TestCluster.hasFirstSegment(a) && !TestCluster.hasFirstSegment(b));
        cluster.declareLost(c, false);
    }

    private static String keyIn(HashRange range) {
        return KEYS.stream()
                .filter(key -> range.contains(KeyHash.of(key)))
                .findFirst()
                .orElseThrow();
    }

    private void beginAMove() {
        outsider.holdsItsFiles = false;
        cluster.want(a, c, outsider);
    }

    private void splitWhileCSleepsAndBeginAMove() throws GroupFailure {
        until(() -> isLevelWithA(c));
        c.stop();
        split();
        until(() -> hasSplit(a));
        cluster.hearOf(a.replica().orElseThrow().splits().getFirst());
        beginAMove();
        cluster.runUntil(() -> hasSplit(outsider));
    }

    private boolean isLevelWithA(Node node) {
        return has(
                node,
                SHARD,
                own -> own.context().equals(a.replica().orElseThrow().context()));
    }

    @Test
    void aLastCopyThatIsFrozenFinishesItsSplit() throws Exception {
        b.stop();
        split();
        until(() -> Step.FROZEN.isReachedBy(a));
        c.stop();

        reviveFromC();

        assertEveryKeyRisesTo(2);
    }

    private List<GroupId> reviveFromC() throws IOException, GroupFailure {
        a.stop();
        b.stop();
        if (!c.isRunning()) {
            c.start();
        }
        cluster.publish();
        return c.revive(a.id().name(), b.id().name());
    }

    @Test
    void aShardInTheMiddleOfAMoveDoesNotSplit() {
        outsider.holdsItsFiles = false;
        cluster.want(a, b, outsider);
        cluster.runUntil(() ->
                has(a, SHARD, parent -> !parent.context().roster().listeners().isEmpty()));

        assertThatThrownBy(this::split).isInstanceOf(NotApplied.class);
    }

    private void split() throws GroupFailure {
        outsider.groups().split(SHARD, Deadline.after(PATIENCE));
    }

    private void assertEveryKeyRisesTo(int count) throws GroupFailure {
        for (String key : KEYS) {
            assertThat(read(key, outsider)).as(key).isEqualTo(count - 1);
            assertThat(raise(key)).as(key).isEqualTo(count);
        }
    }

    private int raise(String key) throws GroupFailure {
        return number(outsider.groups()
                .propose(KeyHash.of(key), Tallies.ID, ByteString.copyFromUtf8(key), Deadline.after(PATIENCE)));
    }

    private static int read(String key, Node through) throws NotApplied {
        return number(through.groups()
                .query(KeyHash.of(key), Tallies.ID, ByteString.copyFromUtf8(key), Deadline.after(PATIENCE)));
    }

    private static int number(ByteString text) {
        return Integer.parseInt(text.toStringUtf8());
    }

    private static boolean hasSplit(Node node) {
        return has(node, SHARD, parent -> !parent.splits().isEmpty());
    }

    private static boolean has(Node node, ShardId shard, Predicate<Replica> condition) {
        return node.replica(shard).filter(condition).isPresent();
    }

    private static void until(Callable<Boolean> condition) {
        await().atMost(PATIENCE)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(1))
                .until(condition);
    }
}
