package dev.driftwood.replication.state;

import static dev.driftwood.replication.state.ParityFile.LEAST_STRIPES;
import static dev.driftwood.replication.state.ParityFile.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.Damage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParityFileTest {
    private final Random random = new Random(1);

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, PAGE_BYTES, PAGE_BYTES + 1, 5 * PAGE_BYTES - 1, 400 * PAGE_BYTES + 7})
    void aRunOfBadBytesOrALostEndIsRestored(int length) throws IOException {
        byte[] whole = noise(length);
        ParityFile parity = covered(whole);
        for (int round = 0; round < 20; round++) {
            byte[] run = noise(1 + random.nextInt(Math.min(length, (LEAST_STRIPES - 1) * PAGE_BYTES)));
            byte[] spoilt = whole.clone();
            System.arraycopy(run, 0, spoilt, random.nextInt(length - run.length + 1), run.length);
            Files.write(parity.subject(), round % 4 == 0 ? Arrays.copyOf(whole, length - run.length) : spoilt);

            assertThat(restored(parity)).contains(whole);
        }
    }

    @Test
    void twoBadPagesOfOneStripeGiveNothing() throws IOException {
        ParityFile parity = covered(noise(10 * PAGE_BYTES));
        Damage.flip(parity.subject(), 5, 0);
        Damage.flip(parity.subject(), LEAST_STRIPES * PAGE_BYTES + 5, 0);

        assertThat(restored(parity)).isEmpty();
    }

    @Test
    void parityThatIsDamagedGivesNothing() throws IOException {
        ParityFile parity = covered(noise(100));
        Damage.flip(parity.stored().path(), 50, 0);

        assertThat(restored(parity)).isEmpty();
    }

    @Test
    void aManifestThatRotsAndThenGrowsIsRestoredWithAllThatWasAdded() throws IOException {
        Path manifest = Files.writeString(folder.resolve("MANIFEST-000005"), "first");
        var parity = new StateParity(folder);
        parity.coverManifest("MANIFEST-000005", Files.size(manifest));
        Damage.flip(manifest, 1, 0);
        Files.writeString(manifest, " second", StandardOpenOption.APPEND);
        parity.coverManifest("MANIFEST-000005", Files.size(manifest));
        Files.writeString(manifest, " third", StandardOpenOption.APPEND);

        parity.adopt(parity.restoreIn(folder.resolve("scratch")));

        assertThat(manifest).hasContent("first second third");
        assertThat(parity.restoreIn(folder.resolve("scratch"))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {10 * PAGE_BYTES, 30 * PAGE_BYTES + 1})
    void aManifestOfAnyLengthIsRestoredThoughAllOfItIsLost(int length) throws IOException {
        byte[] whole = noise(length);
        Path manifest = Files.write(folder.resolve("MANIFEST-000005"), whole);
        var parity = new StateParity(folder);
        parity.coverManifest("MANIFEST-000005", length);
        Files.delete(manifest);

        parity.mend();

        assertThat(manifest).hasBinaryContent(whole);
    }

    @Test
    void aManifestThatHasASuccessorIsNotMadeCurrentAgain() throws IOException {
        var parity = new StateParity(folder);
        Files.writeString(folder.resolve("MANIFEST-000005"), "old");
        parity.coverManifest("MANIFEST-000005", 3);
        Files.writeString(folder.resolve("MANIFEST-000009"), "new");

        assertThat(parity.restoreIn(folder.resolve("scratch"))).isEmpty();
    }

    private byte[] noise(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private ParityFile covered(byte[] contents) throws IOException {
        var parity = new ParityFile(Files.write(folder.resolve("file"), contents), folder.resolve("parity"));
        parity.write(new ByteArrayInputStream(contents), contents.length);
        return parity;
    }

    private static Optional<byte[]> restored(ParityFile parity) throws IOException {
        var out = new ByteArrayOutputStream();
        return parity.restoreTo(out) ? Optional.of(out.toByteArray()) : Optional.empty();
    }
}
