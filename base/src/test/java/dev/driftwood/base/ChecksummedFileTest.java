package dev.driftwood.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChecksummedFileTest {
    private static final byte[] CONTENTS = {1, 2, 3};

    private ChecksummedFile file;

    @BeforeEach
    void write(@TempDir Path folder) throws IOException {
        file = new ChecksummedFile(folder.resolve("file"), 1);
        file.replace(CONTENTS);
    }

    @Test
    void aFileOfAnEarlierReleaseIsGivenASpareThatOutlastsAnyFlippedBit() throws IOException {
        Files.delete(file.spare().path());
        for (int offset = 0; offset < Files.size(file.path()); offset++) {
            file.mend();
            flip(offset);

            assertThat(file.read()).contains(CONTENTS);
        }
    }

    @Test
    void aSpareThatIsOutOfDateIsNotUsed() throws IOException {
        file.spare().overwriteWithoutSync(new byte[] {1, 2, 7});
        flip(5);

        assertThat(file.read()).isEmpty();
    }

    @Test
    void aSpareDoesNotBringBackAFileThatWasRemoved() throws IOException {
        Files.delete(file.path());
        file.mend();

        assertThat(file.read()).isEmpty();
    }

    @Test
    void aReadThatFailsNamesItsFile() throws IOException {
        Files.delete(file.path());
        Files.createDirectory(file.path());

        assertThatThrownBy(file::read).hasMessageContaining(file.path().toString());
    }

    private void flip(int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file.path());
        bytes[offset] ^= 1;
        Files.write(file.path(), bytes);
    }
}
