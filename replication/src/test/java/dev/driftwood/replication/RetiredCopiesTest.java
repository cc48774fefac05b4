package dev.driftwood.replication;

import static dev.driftwood.replication.TestCluster.PATIENCE;
import static dev.driftwood.replication.TestCluster.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FileTree;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.ratis.RaftLogFolder;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.revival.Revival;
import dev.driftwood.replication.revival.RevivalPlan;
import dev.driftwood.replication.revival.RevivalPlan.Preference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All three holders of the shard retire, as they do when each is restored from a backup. */
class RetiredCopiesTest {
    private static final ShardId CHILD = new ShardId(2);
    private static final String CHILDS_KEY = Stream.iterate("key", key -> key + "s")
            .filter(key -> HashRange.ALL.upperHalf().contains(KeyHash.of(key)))
            .findFirst()
            .orElseThrow();

    @TempDir
    Path folder;

    private TestCluster cluster;
    private Node a;
    private Node b;
    private Node c;
    private List<String> itemsOfTheNewest = List.of();

    @BeforeEach
    void start() throws IOException, GroupFailure {
        cluster = new TestCluster(folder, 3);
        a = cluster.node(0);
        b = cluster.node(1);
        c = cluster.node(2);
        cluster.settle();
        raiseChildsKey(a);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theShardCarriesOnFromTheNewestCopyAndOnlyOnce() throws Exception {
        a.save("first");
        c.stop();
        a.save("second");
        cluster.retire(a, b, c);

        assertThat(revive()).containsExactly(SHARD);

        Node heir = holderOf(SHARD);
        heir.save("later");
        assertThat(revive()).as("asked again, before the map has heard").isEmpty();
        heir.stop();
        assertThatThrownBy(() -> c.revive("n0", "n1", "n2"))
                .as("asked again while that node is down")
                .isInstanceOf(NotApplied.class);
        heir.start();
        cluster.want(a, b, c);
        cluster.settle();
        assertThat(c.items()).containsOnly("first", "second", "later");
    }

    @Test
    void aRevivalChangesNothingUntilTheOperatorChoosesBetweenADamagedCopyAndAnOlderOne() throws Exception {
        String item = damageTheNewestCopies(true);

        assertThatThrownBy(this::revive)
                .isInstanceOf(NotApplied.class)
                .hasMessageContainingAll("is damaged", "On n2", "is sound but older", "--use-damaged", "--use-sound");
        assertThat(reviveWith(Map.of(CHILD, Preference.SOUND), true).choices())
                .singleElement()
                .satisfies(choice -> assertThat(choice.damaged().end())
                        .isGreaterThan(choice.sound().end()));
        assertThat(List.of(a, b, c)).noneMatch(node -> Files.exists(node.folder.resolve("revival")));

        assertThat(reviveWith(Map.of(SHARD, Preference.SOUND), false).revived()).containsExactly(SHARD);

        assertThat(holderOf(SHARD)).isSameAs(c);
        assertThat(c.items()).contains(item).doesNotContain("only in the damaged copies");
    }

    @Test
    void aDamagedCopyNeedsNoChoiceIfASoundOneHasAsMuch() throws Exception {
        var saved = new SavedItems(cluster, 3);
        String item = saved.add(1, 2000).getFirst();
        saved.dropFromLogs();
        Damage.removeParity(b);
        Damage.removeParity(c);
        c.save("last");
        cluster.runUntil(
                () -> Stream.of(a, b, c).allMatch(node -> node.localItems().contains("last")));
        cluster.cutPower();
        for (Node node : List.of(b, c)) {
            Damage.find(node, ".*blob", item.substring(0, 12)).flip();
        }
        cluster.retire(a, b, c);

        assertThat(revive()).containsExactly(SHARD);

        assertThat(a.items()).contains(item, "last");
    }

    @ParameterizedTest
    @ValueSource(strings = {".*blob", "MANIFEST.*"})
    void theNewestCopyIsUsedIfItsParityMendsIt(String kind) throws Exception {
        var saved = new SavedItems(cluster, 3);
        String item = saved.add(1, 2000).getFirst();
        saved.dropFromLogs();
        c.stop();
        a.save("only in the damaged copies");
        cluster.close();
        for (Node node : List.of(a, b)) {
            Damage.flip(Damage.filesOf(node, kind).getFirst(), 100, 0);
        }
        cluster.retire(a, b, c);

        assertThat(revive()).containsExactly(SHARD);

        assertThat(holderOf(SHARD).items()).contains(item, "only in the damaged copies");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedCopyThatIsChosenGivesAllElseAndIsCopiedOnceItsLostRowHasGone(boolean isFlushed) throws Exception {
        var _ = damageTheNewestCopies(isFlushed);

        RevivalPlan plan = reviveWith(Map.of(SHARD, Preference.DAMAGED), false);

        assertThat(plan.lossOf(plan.steps().getFirst())).contains("its damaged rows");
        Node heir = holderOf(SHARD);
        assertThat(heir.length()).isEqualTo(itemsOfTheNewest.size());
        var expected = new ArrayList<>(itemsOfTheNewest);
        expected.set(0, "");
        assertThatThrownBy(() -> heir.query(ByteString.EMPTY, Duration.ofSeconds(3)))
                .isInstanceOf(NotApplied.class);
        cluster.runUntil(() -> heir.replica().filter(Replica::hasLostRows).isPresent());
        List<String> readable =
                heir.replica().orElseThrow().read(Lists.ID, (state, _) -> Lists.itemsDespiteDamage(state));
        assertThat(readable).isEqualTo(expected);

        heir.save(Lists.END_OF_THE_FIRST);
        expected.removeFirst();
        expected.add(Lists.END_OF_THE_FIRST);
        cluster.want(heir, heir.equals(a) ? b : a, c);
        cluster.runUntil(() -> Stream.of(a, b, c)
                .allMatch(node -> node.localItems().stream()
                        .distinct()
                        .toList()
                        .equals(expected.stream().distinct().toList())));
        assertThat(c.localItems()).containsSequence(itemsOfTheNewest.subList(1, itemsOfTheNewest.size()));
    }

    /** Returns the item that only the oldest copy, which is c's, can still read. */
    private String damageTheNewestCopies(boolean isFlushed) throws Exception {
        var saved = new SavedItems(cluster, 3);
        String item = saved.add(1, 2000).getFirst();
        saved.dropFromLogs();
        Damage.removeParity(a);
        Damage.removeParity(b);
        c.stop();
        for (int i = 0; i < 110; i++) {
            a.save("only in the damaged copies");
        }
        itemsOfTheNewest = a.items();
        stopAndDamage(item, isFlushed);
        cluster.retire(a, b, c);
        return item;
    }

    private RevivalPlan reviveWith(Map<GroupId, Preference> preferences, boolean isDryRun) throws GroupFailure {
        var request = new Revival.Request(Set.of("n0", "n1", "n2"), Set.of(), preferences, isDryRun);
        return c.groups().revive(request, Deadline.after(PATIENCE));
    }

    @Test
    void aCopyThatWasDiscardedForAnErrorWhichHasPassedIsUsed() throws Exception {
        c.stop();
        a.save("only in the discarded copy");
        cluster.retire(a, b, c);
        FileTree.delete(b.folder.resolve("retired"));
        Path replica = a.folder.resolve("retired/groups/" + SHARD.value());
        Path discarded = Files.createDirectory(replica.resolve("damaged"));
        Files.move(replica.resolve("state"), discarded.resolve("state"));
        Files.move(new RaftLogFolder(SHARD, replica).home(), discarded.resolve("log"));

        assertThat(revive()).containsExactly(SHARD);

        assertThat(holderOf(SHARD).items()).contains("only in the discarded copy");
    }

    @Test
    void aShardThatWasFrozenForASplitKeepsTheKeysOfAChildThatNobodyHadSeeded() throws Exception {
        for (Node node : List.of(a, b, c)) {
            node.tap(RaftReplica.MESSAGE, (request, caller, real) -> {
                if (request.getProgress().getGroup() == CHILD.value()) {
                    throw new CallFailed.Refused("cut off");
                }
                return real.handle(request, caller);
            });
        }
        a.groups().split(SHARD, Deadline.after(PATIENCE));
        cluster.close();
        for (Node node : List.of(a, b, c)) {
            FileTree.delete(node.shardFolder().resolveSibling(Integer.toString(CHILD.value())));
        }
        cluster.retire(a, b, c);

        var revival = new FutureTask<>(this::revive);
        Thread.startVirtualThread(revival);
        cluster.runUntil(() -> !splits().isEmpty());
        cluster.hearOf(splits().getFirst());

        assertThat(revival.get()).containsExactly(SHARD, CHILD);
        assertThat(raiseChildsKey(holderOf(CHILD))).isEqualTo("2");
    }

    @Test
    void copiesFromBeforeASplitStillHaveTheChildsKeys() throws Exception {
        cluster.runUntil(() -> c.replica()
                .orElseThrow()
                .context()
                .equals(a.replica().orElseThrow().context()));
        c.stop();
        a.groups().split(SHARD, Deadline.after(PATIENCE));
        cluster.runUntil(() -> !splits().isEmpty());
        cluster.hearOf(splits().getFirst());
        cluster.retire(a, b, c);
        FileTree.delete(a.folder.resolve("retired"));
        FileTree.delete(b.folder.resolve("retired"));

        assertThat(revive()).containsExactly(SHARD, CHILD);

        assertThat(raiseChildsKey(c)).isEqualTo("2");
    }

    @Test
    void aNewcomerThatHasMoreThanTheRetiredCopiesKeepsIt() throws Exception {
        a.save("first");
        Path ofB = backUp(b);
        Path ofC = backUp(c);
        cluster.retire(a);
        a.holdsItsFiles = false;
        cluster.want(b, c, a);
        b.save("second");
        cluster.runUntil(() -> a.localItems().contains("second"));
        cluster.retire(b, c);
        putInRetired(b, ofB);
        putInRetired(c, ofC);

        assertThat(revive()).containsExactly(SHARD);

        cluster.runUntil(() -> Stream.of(a, b, c).anyMatch(Node::leads));
        assertThat(Stream.of(a, b, c)
                        .filter(Node::leads)
                        .findAny()
                        .orElseThrow()
                        .items())
                .containsOnly("first", "second");
    }

    /** While the map's group is down, the map has no successor to wait for. Here it has given up on that one. */
    @Test
    void aRunningNodeThatFailsToSayWhatItHasIsNotTakenToHaveNothing() throws Exception {
        a.save("first");
        Path backup = backUp(c);
        a.save("second");
        cluster.runUntil(() -> a.localItems().contains("second"));
        a.isDeclaredLost = true;
        cluster.retire(a, b, c);
        FileTree.delete(b.folder.resolve("retired"));
        putInRetired(c, backup);
        var fails = new AtomicBoolean(true);
        a.tap(Revival.INVENTORY, (request, caller, real) -> {
            if (fails.get()) {
                throw new IOException("the disk is too slow");
            }
            return real.handle(request, caller);
        });

        assertThatThrownBy(this::revive).isInstanceOf(NotApplied.class);

        fails.set(false);
        assertThat(revive()).containsExactly(SHARD);
        assertThat(a.items()).containsOnly("first", "second");
    }

    @Test
    void aChildIsNotBornAgainFromAnOldParentWhileItsOwnHolderMayReturn() throws Exception {
        a.save("first");
        Path beforeTheSplit = backUp(c);
        a.groups().split(SHARD, Deadline.after(PATIENCE));
        cluster.runUntil(() -> !splits().isEmpty());
        cluster.hearOf(splits().getFirst());
        assertThat(raiseChildsKey(a)).isEqualTo("2");
        cluster.runUntil(() -> Stream.of(a, b, c)
                        .map(node -> node.replica(CHILD).map(Replica::context))
                        .distinct()
                        .count()
                == 1);
        Node d = cluster.startAnother();
        cluster.want(b, c, d);
        cluster.settle();
        cluster.retire(a, b, c, d);
        FileTree.delete(b.folder.resolve("retired"));
        FileTree.delete(d.folder.resolve("retired"));
        putInRetired(c, beforeTheSplit);
        a.stop();

        assertThatThrownBy(() -> c.revive("n0", "n1", "n2", "n3")).isInstanceOf(NotApplied.class);

        a.start();
        await().atMost(PATIENCE)
                .ignoreExceptionsInstanceOf(CallFailed.class)
                .untilAsserted(() -> c.call(a, Revival.INVENTORY, Empty.getDefaultInstance()));
        assertThat(c.revive("n0", "n1", "n2", "n3")).containsExactly(SHARD, CHILD);
        assertThat(raiseChildsKey(a)).isEqualTo("3");
    }

    /** A map that has been restored too may not know where the shard has moved. */
    @Test
    void noCopyIsTakenWhileANodeIsSilentThatNobodyHasGivenUp() throws Exception {
        Node stranger = cluster.startAnother();
        cluster.retire(a, b, c);
        stranger.stop();

        assertThatThrownBy(this::revive).isInstanceOf(NotApplied.class);

        assertThat(c.revive("n0", "n1", "n2", "n3")).containsExactly(SHARD);
    }

    @Test
    void aCrashWhileACopyIsBeingTakenLosesNothing() throws Exception {
        a.save("first");
        cluster.retire(a, b, c);
        FileTree.delete(b.folder.resolve("retired"));
        FileTree.delete(c.folder.resolve("retired"));
        a.stop();
        OldDisksTest.copy(a.folder.resolve("retired/groups/" + SHARD.value()), a.shardFolder());
        try (var files = Files.walk(a.shardFolder())) {
            Files.delete(files.filter(file -> file.getFileName().toString().startsWith("log_inprogress_"))
                    .findAny()
                    .orElseThrow());
        }
        a.start();
        cluster.runUntil(() -> a.replica().isPresent());

        assertThat(revive()).containsExactly(SHARD);

        assertThat(a.items()).containsOnly("first");
    }

    /** In the first two nodes, whose latest items are only in their logs unless they are flushed. */
    private void stopAndDamage(String item, boolean isFlushed) throws Exception {
        List<String> saved = a.items();
        for (Node node : List.of(a, b)) {
            cluster.runUntil(() -> node.localItems().size() == saved.size());
            if (isFlushed) {
                Gates.flush(node.replica().orElseThrow());
            }
        }
        cluster.close();
        for (Node node : List.of(a, b)) {
            Damage.find(node, ".*blob", item.substring(0, 12)).flip();
        }
    }

    /** The copy has all that has been saved. */
    private Path backUp(Node node) throws IOException, NotApplied {
        List<String> saved = node.items();
        cluster.runUntil(() -> node.localItems().containsAll(saved));
        node.stop();
        Path backup = OldDisksTest.copy(
                node.shardFolder().resolveSibling(""),
                folder.resolve("backup-" + node.id().name()));
        node.start();
        cluster.settle();
        return backup;
    }

    private static void putInRetired(Node node, Path backup) throws IOException {
        FileTree.delete(node.folder.resolve("retired/groups"));
        Files.move(backup, node.folder.resolve("retired/groups"));
    }

    private List<GroupId> revive() throws GroupFailure {
        return c.revive("n0", "n1", "n2");
    }

    private List<CompletedSplit> splits() {
        return Stream.of(a, b, c)
                .flatMap(node -> node.replica().stream())
                .flatMap(replica -> replica.splits().stream())
                .toList();
    }

    private Node holderOf(ShardId shard) {
        return Stream.of(a, b, c)
                .filter(node -> node.replica(shard).isPresent())
                .findAny()
                .orElseThrow();
    }

    private static String raiseChildsKey(Node through) throws GroupFailure {
        ByteString key = ByteString.copyFromUtf8(CHILDS_KEY);
        return through.groups()
                .propose(KeyHash.of(CHILDS_KEY), Tallies.ID, key, Deadline.after(PATIENCE))
                .toStringUtf8();
    }
}
