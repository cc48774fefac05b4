package dev.driftwood.replication;

import dev.driftwood.replication.TestCluster.Node;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a power cut, a seeded file of some kind gives errors of I/O for a while, on one, two or all three holders. */
abstract class ReadErrors {
    private final int failingHolders;

    ReadErrors(int failingHolders) {
        this.failingHolders = failingHolders;
    }

    @ParameterizedTest
    @ValueSource(strings = {".*blob", ".*sst", "log_.*", "MANIFEST.*", "CURRENT", "IDENTITY"})
    void everySavedItemComesBackOnEveryHolder(String kind, @TempDir Path folder) throws Exception {
        var random = new Random(Long.getLong("driftwood.seed", 1) * kind.hashCode() + failingHolders);
        try (var cluster = new TestCluster(folder, 3)) {
            var saved = new SavedItems(cluster, 3);
            saved.dropFromLogs();
            saved.add(3, 400 << 10);
            cluster.cutPower();

            var faults = new ArrayList<AutoCloseable>();
            for (Node node : saved.holders().subList(0, failingHolders)) {
                List<Path> files = Damage.filesOf(node, kind);
                faults.add(Damage.giveErrorsOfIo(
                        files.get(random.nextInt(files.size())), folder.resolve("hidden-" + faults.size())));
            }
            for (Node node : saved.holders()) {
                node.start();
            }
            for (Node node : saved.holders()) {
                cluster.runUntil(node.groups()::isReady);
                var _ = SavedItems.passesScrub(node);
            }
            for (AutoCloseable fault : faults) {
                fault.close();
            }

            saved.assertAllIsMended();
        }
    }
}
