package dev.driftwood.cli.author;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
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

    @Test
    void aNameMayReallyHaveTheReplacementCharacter(@TempDir Path folder) throws Exception {
        assumeTrue("UTF-8".equals(System.getProperty("sun.jnu.encoding")), "the locale must hold that character");
        Files.createFile(Files.createDirectory(folder.resolve("box")).resolve("m\uFFFDller"));

        assertThat(new ObjectFolder(folder).objects().get("box/m\uFFFDller")).isPresent();
    }
}
