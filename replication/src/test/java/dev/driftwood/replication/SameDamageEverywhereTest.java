package dev.driftwood.replication;

import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.RaftLogFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a peer nor the log can help when the same rows are hidden on every holder. Each state's own parity does. */
class SameDamageEverywhereTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"1, .*sst", "1, .*blob", "1, MANIFEST.*", "1, CURRENT", "3, .*sst|.*blob", "3, MANIFEST.*|CURRENT"})
    void aSeededBitThatFlipsInEachFileOfAKindCostsNothing(int size, String kind) throws Exception {
        try (var cluster = new TestCluster(folder, size)) {
            var saved = new SavedItems(cluster, size);
            saved.add(10, 2000);
            saved.dropFromLogs();
            cluster.cutPower();

            for (Node node : saved.holders()) {
                flipInEach(node, kind);
                node.start();
            }

            saved.assertAllIsMended();
        }
    }

    @Test
    void soDoesOneThatFlipsWhileALoneNodeRuns() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            var saved = new SavedItems(cluster, 1);
            saved.dropFromLogs();

            flipInEach(cluster.node(0), ".*sst|.*blob|MANIFEST.*");

            saved.assertAllIsMended();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 5})
    void soDoesOneInAnEntryThatALoneNodeHasOnlyInItsLog(int item) throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            var saved = new SavedItems(cluster, 1);
            String rotting = saved.add(6, 300 << 10).get(item);
            cluster.cutPower();

            Damage.find(cluster.node(0), "log_.*", rotting).flip();
            cluster.node(0).start();

            saved.assertAllIsMended();
        }
    }

    /** The cut takes all parity that was not synced, and tears the file that was being written. */
    @Test
    void soDoesOneThatFlipsThereAfterAPowerCut() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            var saved = new SavedItems(cluster, 1);
            Node node = cluster.node(0);
            Path parity = new RaftLogFolder(TestCluster.SHARD, node.shardFolder())
                    .home()
                    .resolve("parity");
            var items = new ArrayList<String>();
            var kept = new ArrayList<>(RecordedSyncs.during(folder, () -> items.addAll(saved.add(1, 100))));
            kept.removeAll(RecordedSyncs.during(folder, () -> saved.add(1, 100)));
            cluster.cutPower();
            try (var files = Files.list(parity)) {
                for (Path lost : files.filter(file -> !kept.contains(file)).toList()) {
                    Files.write(lost, new byte[0]);
                }
            }

            Damage.find(node, "log_.*", items.getFirst()).flip();
            node.start();

            saved.assertAllIsMended();
        }
    }

    private static void flipInEach(Node node, String kind) throws Exception {
        var random = new Random(Long.getLong("driftwood.seed", 1) * kind.hashCode());
        for (Path file : Damage.filesOf(node, kind)) {
            Damage.flip(file, (long) (random.nextDouble() * Files.size(file)), random.nextInt(Byte.SIZE));
        }
    }
}
