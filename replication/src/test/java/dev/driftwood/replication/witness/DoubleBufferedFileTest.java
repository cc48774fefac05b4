package dev.driftwood.replication.witness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.LossyDisk;
import dev.driftwood.replication.Damage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DoubleBufferedFileTest {
    @Test
    void aFlippedBitDoesNotBringBackTheValueBefore(@TempDir Path folder) throws Exception {
        Path path = folder.resolve("register");
        try (var register = new DoubleBufferedFile(path)) {
            register.write(new byte[] {1});
            register.write(new byte[] {2});
        }
        byte[] whole = Files.readAllBytes(path);
        for (int offset = 0; offset < whole.length; offset++) {
            if (whole[offset] != 0) {
                Damage.flip(path, offset, 0);
                assertThat(new DoubleBufferedFile(path).value()).contains(new byte[] {2});
                Damage.flip(path, offset, 0);
            }
        }
    }

    @Test
    void aValueThatReachedOnlyThePageCacheIsNotBelievedAfterARestart(@TempDir Path folder) throws Exception {
        try (var disk = new LossyDisk(folder)) {
            Path path = disk.root().resolve("register");
            byte[] unsynced = "the sync of this value failed".getBytes(UTF_8);
            var register = new DoubleBufferedFile(path);
            register.write(new byte[] {7});
            register.write(unsynced);
            register.close();
            // Once for each of its two copies.
            disk.lose(path, unsynced);
            disk.lose(path, unsynced);

            assertThat(new DoubleBufferedFile(path).value()).contains(new byte[] {7});
        }
    }

    @Test
    void aFileThatAPowerCutLeftShortKeepsItsValue(@TempDir Path folder) throws Exception {
        Path path = folder.resolve("register");
        new DoubleBufferedFile(path).write(new byte[] {7});
        Files.write(path, Arrays.copyOf(Files.readAllBytes(path), 40_960));

        assertThat(new DoubleBufferedFile(path).value()).contains(new byte[] {7});
    }

    @Test
    void aWriteThatIsTornAnywhereLeavesTheValueBeforeIt(@TempDir Path folder) throws Exception {
        Path path = folder.resolve("register");
        var doubleBufferedFile = new DoubleBufferedFile(path);
        assertThat(doubleBufferedFile.value()).isEmpty();
        doubleBufferedFile.write(new byte[] {1, 1, 1, 1});
        doubleBufferedFile.write(new byte[] {2});
        byte[] before = Files.readAllBytes(path);
        doubleBufferedFile.write(new byte[] {3, 3});
        byte[] after = Files.readAllBytes(path);

        int endOfFirstCopy = new String(after, ISO_8859_1).indexOf("\2\3\3") + 3;
        byte[] torn = before.clone();
        for (int i = Arrays.mismatch(torn, after); i >= 0; i = Arrays.mismatch(torn, after)) {
            Files.write(path, torn);
            boolean isFirstCopyWhole = i >= endOfFirstCopy;
            assertThat(new DoubleBufferedFile(path).value())
                    .contains(isFirstCopyWhole ? new byte[] {3, 3} : new byte[] {2});
            torn[i] = after[i];
        }
        Files.write(path, torn);
        assertThat(new DoubleBufferedFile(path).value()).contains(new byte[] {3, 3});
    }
}
