package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.revival.Revival;
import dev.driftwood.replication.revival.RevivalPlan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;

/** Damage on every holder, which neither parity nor a log undoes, costs only the rows that are sound nowhere. */
class BeyondParityTest {
    private static final int SMALL_TABLE_BYTES = 4 << 10;

    @TempDir
    Path folder;

    enum Loss {
        THE_FILE,
        ITS_INDEX;

        void inflictOn(Path table) throws Exception {
            byte[] whole = Files.readAllBytes(table);
            Files.delete(table);
            if (this == ITS_INDEX) {
                Files.write(table, Arrays.copyOf(whole, whole.length / 2));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void statesThatEachHaveLostAnotherTableAreMendedFromOneAnother(Loss loss) throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            var saved = new SavedItems(cluster, 3);
            List<String> items = saved.add(60, 600);
            saved.dropFromLogs();
            cluster.cutPower();

            for (int i = 0; i < 3; i++) {
                loss.inflictOn(smallTableWith(items.get(5 + 25 * i), cluster.node(i)));
                cluster.node(i).start();
            }

            saved.assertAllIsMended();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aLoneStateThatHasLostATableServesTheOthersUntilItIsPutBack(Loss loss) throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            var saved = new SavedItems(cluster, 1);
            Node node = cluster.node(0);
            String item = saved.add(60, 600).get(30);
            saved.dropFromLogs();
            int length = node.length();
            cluster.cutPower();
            Path table = smallTableWith(item, node);
            byte[] whole = Files.readAllBytes(table);
            loss.inflictOn(table);

            assertThat(node.start().length()).isEqualTo(length);
            assertThat(node.append("later")).isEqualTo(length + 1);
            assertThatThrownBy(() -> node.query(ByteString.EMPTY, Duration.ofSeconds(1)))
                    .isInstanceOf(NotApplied.class);

            Files.write(table, whole);
            assertThat(node.items()).hasSize(length + 1).contains(item, "later");
        }
    }

    /** Revived from it, the shard might take no command, and could then never be emptied. */
    @Test
    void aStateThatHasLostATableIsNotOfferedToARevivalThoughItRuns() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            var saved = new SavedItems(cluster, 1);
            Node node = cluster.node(0);
            String item = saved.add(60, 600).get(30);
            saved.dropFromLogs();
            cluster.cutPower();
            Files.delete(smallTableWith(item, node));
            node.start().save("later");

            RevivalPlan plan = node.groups()
                    .revive(
                            new Revival.Request(Set.of(), Set.of(), Map.of(), true),
                            Deadline.after(TestCluster.PATIENCE));

            assertThat(plan.withoutCopy()).containsExactly(TestCluster.SHARD);
        }
    }

    @Test
    void aCommandThatNeedsAValueWhichAllHaveLostUnawaresIsRefusedAndTheOthersGoOn() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            loseTheFirstItem(new SavedItems(cluster, 3));
            Node node = cluster.node(0);
            int length = node.length();

            assertThatThrownBy(() -> node.append(Lists.COPY_OF_THE_FIRST)).isInstanceOf(NotApplied.class);

            assertThat(node.length()).isEqualTo(length);
            node.save("later");
            assertThat(node.length()).isGreaterThan(length);
        }
    }

    @Test
    void aLeaderThatKnowsOfItsDamageBeginsNoTransfer() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            Node leader = cluster.node(0);
            loseTheFirstItem(new SavedItems(cluster, 1));
            assertThat(SavedItems.passesScrub(leader)).isFalse();
            leader.save("later");
            var pages = new CopyOnWriteArrayList<Integer>();
            Node newcomer = cluster.startAnother();
            newcomer.tap(RaftReplica.SNAPSHOT, (page, caller, real) -> {
                var receipt = real.handle(page, caller);
                pages.add(page.getNumber());
                return receipt;
            });

            cluster.want(leader, newcomer);
            cluster.runUntil(() -> pages.size() >= 5);

            assertThat(pages).as("the pages' numbers, of which 0 only asks").containsOnly(0);
        }
    }

    private static void loseTheFirstItem(SavedItems saved) throws Exception {
        String item = saved.add(1, 2000).getFirst();
        saved.dropFromLogs();
        for (Node node : saved.holders()) {
            Damage.removeParity(node);
            Damage.find(node, ".*blob", item.substring(0, 12)).flip();
        }
    }

    /** Rewrites a stopped node's state as many tables, which a large state has anyway. They have no parity. */
    private static Path smallTableWith(String item, Node node) throws Exception {
        try (var options = new Options()
                        .setTargetFileSizeBase(SMALL_TABLE_BYTES)
                        .setCompressionType(CompressionType.NO_COMPRESSION);
                var all = new CompactRangeOptions().setBottommostLevelCompaction(BottommostLevelCompaction.kForce);
                var db = RocksDB.open(
                        options, node.shardFolder().resolve("state").toString())) {
            db.compactRange(null, null, null, all);
        }
        return Damage.find(node, ".*sst", item).file();
    }
}
