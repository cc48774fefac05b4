package dev.driftwood.cli.author;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectFolderTest {
    @Test
    void filesWhoseNamesAreNotTextAreRefusedAndNotMadeOneObject(@TempDir Path folder) throws Exception {
        // Java cannot make such a name.
        String inLatin1 = "mkdir box && touch $(printf 'box/m\\374ller box/m\\366ller')";
        assertThat(new ProcessBuilder("sh", "-c", inLatin1)
                        .directory(folder.toFile())
                        .start()
                        .waitFor())
                .isZero();

        assertThatThrownBy(() -> new ObjectFolder(folder)).hasMessageContaining("is not text");
    }
}
