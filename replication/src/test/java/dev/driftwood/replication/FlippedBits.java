package dev.driftwood.replication;

import dev.driftwood.replication.TestCluster.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** During a power cut, a seeded bit flips in each file of some kind, on one, two or all three holders. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class FlippedBits {
    private static final String VALUES = ".*blob";
    private static final String LOG = "log_.*|raft-meta.*";

    /** These are so small that any two flips hit the same block, so one holder must be spared. */
    private static final List<String> WHOLE_STATE = List.of(".*sst", "MANIFEST.*", "CURRENT|IDENTITY|OPTIONS.*");

    private final int damagedHolders;

    FlippedBits(int damagedHolders) {
        this.damagedHolders = damagedHolders;
    }

    Stream<String> kinds() {
        return Stream.concat(
                Stream.of(VALUES, LOG), damagedHolders < 3 ? WHOLE_STATE.stream() : Stream.of(VALUES + "|" + LOG));
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void everySavedItemComesBackOnEveryHolder(String kind, @TempDir Path folder) throws Exception {
        var random = new Random(Long.getLong("driftwood.seed", 1) * kind.hashCode() + damagedHolders);
        try (var cluster = new TestCluster(folder, 3)) {
            var saved = new SavedItems(cluster, 3);
            saved.add(40, 40 << 10);
            saved.dropFromLogs();
            for (Node node : saved.holders()) {
                Damage.removeParity(node);
            }
            saved.add(40, 40 << 10);
            cluster.cutPower();

            for (Node node : saved.holders().subList(0, damagedHolders)) {
                for (Path file : Damage.filesOf(node, kind)) {
                    // Each holder has its own third of the file, so that no value or entry is hit on all.
                    long third = Files.size(file) / 3;
                    long offset = saved.holders().indexOf(node) * third + (long) (random.nextDouble() * third);
                    Damage.flip(file, offset, random.nextInt(Byte.SIZE));
                }
            }
            for (Node node : saved.holders()) {
                node.start();
            }

            saved.assertAllIsMended();
        }
    }
}
