package dev.driftwood.replication;

import dev.driftwood.replication.TestCluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** During a power cut, a seeded bit flips in each of the files that belong to no replica. */
class FlippedBitsInOwnFilesTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "3, 2", "3, 3"})
    void everyNodeComesBackAsTheSameMember(int size, int damaged, @TempDir Path folder) throws Exception {
        var random = new Random(Long.getLong("driftwood.seed", 1) + damaged);
        try (var cluster = new TestCluster(folder, size)) {
            var saved = new SavedItems(cluster, size);
            saved.add(3, 100);
            cluster.cutPower();

            for (Node node : saved.holders().subList(0, damaged)) {
                for (Path file : ownFilesOf(node)) {
                    byte[] bytes = Files.readAllBytes(file);
                    int[] used = IntStream.range(0, bytes.length)
                            .filter(at -> bytes[at] != 0)
                            .toArray();
                    if (used.length > 0) {
                        Damage.flip(file, used[random.nextInt(used.length)], random.nextInt(Byte.SIZE));
                    }
                }
            }
            for (Node node : saved.holders()) {
                node.start();
            }

            saved.assertAllIsMended();
        }
    }

    private static List<Path> ownFilesOf(Node node) throws IOException {
        try (var files = Files.walk(node.folder)) {
            return files.filter(file ->
                            Files.isRegularFile(file) && !file.toString().matches(".*(/groups/.*|\\.spare)"))
                    .sorted()
                    .toList();
        }
    }
}
