package dev.driftwood.cli.author;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.tooling.CommandException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void aLinkedFolderIsReadAsItIsWritten(@TempDir Path folder, @TempDir Path elsewhere) throws Exception {
        Path log = Files.writeString(elsewhere.resolve("log"), "one");
        Files.createSymbolicLink(folder.resolve("box"), elsewhere);

        var files = new ObjectFolder(folder);
        assertThat(files.objects().get("box/log")).contains("one".getBytes(UTF_8));
        files.objects().put("box/log", "two".getBytes(UTF_8));
        files.saveKeys(List.of("box/log"));

        assertThat(log).hasContent("two");
        assertThat(elsewhere.toFile().list()).containsExactly("log");
    }

    @Test
    void aFileThatIsWrittenStaysTheSameFile(@TempDir Path folder) throws Exception {
        Path log =
                Files.writeString(Files.createDirectory(folder.resolve("box")).resolve("log"), "one");
        Path link = Files.createLink(log.resolveSibling("link"), log);
        var files = new ObjectFolder(folder);

        files.objects().put("box/log", "two".getBytes(UTF_8));
        files.saveKeys(List.of("box/log"));

        assertThat(link).hasContent("two");
        assertThatThrownBy(() -> files.saveKeys(List.of("box/log", "box/link"))).hasMessageContaining("one file");
        assertThat(log).hasContent("two");
    }

    @ParameterizedTest
    @ValueSource(strings = {"box/novel/draft", "box//draft", "alias/draft"})
    void oneWriteThatCannotBeSavedLeavesEveryFileAsItWas(String key, @TempDir Path folder) throws Exception {
        Path box = Files.createDirectory(folder.resolve("box"));
        Files.writeString(box.resolve("draft"), "the only copy");
        Files.writeString(box.resolve("novel"), "a file");
        Files.createSymbolicLink(folder.resolve("alias"), box);
        var files = new ObjectFolder(folder);
        List<String> keys = List.of("box/draft", "box/new/file", key);
        keys.forEach(each -> files.objects().put(each, new byte[1]));

        assertThatThrownBy(() -> files.saveKeys(keys)).isInstanceOf(CommandException.class);

        assertThat(box.resolve("draft")).hasContent("the only copy");
        assertThat(box.toFile().list()).containsExactlyInAnyOrder("draft", "novel");
    }
}
