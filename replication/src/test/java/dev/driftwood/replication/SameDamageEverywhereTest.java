package dev.driftwood.replication;

import dev.driftwood.replication.TestCluster.Node;
import java.nio.file.Files;
import java.nio.file.Path;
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

    private static void flipInEach(Node node, String kind) throws Exception {
        var random = new Random(Long.getLong("driftwood.seed", 1) * kind.hashCode());
        for (Path file : Damage.filesOf(node, kind)) {
            Damage.flip(file, (long) (random.nextDouble() * Files.size(file)), random.nextInt(Byte.SIZE));
        }
    }
}
