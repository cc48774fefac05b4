package dev.driftwood.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.driftwood.replication.state.OutOfSpaceException;
import java.io.FileOutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Few machines that run tests have a second language, so this makes a locale with one translated message. It needs a JVM of
 * its own, since it changes the environment, and a node's start installs {@link FifoVirtualThreadScheduler}.
 */
class TranslatedErrorsTest {
    private static final String LOCALE = "de_DE.UTF-8";
    private static final String ENGLISH = "No space left on device";
    private static final String GERMAN = "Kein Platz mehr";
    private static final int LC_MESSAGES = 5;

    @Test
    void aNodeRecognisesAFullDiskInAnyLanguage(@TempDir Path folder) throws Throwable {
        speakGerman(folder);
        assertThat(failureOfAFullDisk()).hasMessage(GERMAN);

        Main.run(Optional.of(folder.resolve("no such configuration")), Map.of());

        assertThat(OutOfSpaceException.isShownBy(failureOfAFullDisk())).isTrue();
    }

    private static Throwable failureOfAFullDisk() {
        return catchThrowable(() -> {
            try (var full = new FileOutputStream("/dev/full")) {
                full.write(1);
            }
        });
    }

    private static void speakGerman(Path folder) throws Throwable {
        Path messages = Files.createDirectories(folder.resolve(LOCALE).resolve("LC_MESSAGES"));
        Files.copy(Path.of("/usr/lib/locale/C.utf8/LC_MESSAGES/SYS_LC_MESSAGES"), messages.resolve("SYS_LC_MESSAGES"));
        Files.write(messages.resolve("libc.mo"), catalogue());
        try (var arena = Arena.ofConfined()) {
            call(
                    "setenv",
                    FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_INT),
                    arena.allocateFrom("LOCPATH"),
                    arena.allocateFrom(folder.toString()),
                    1);
            call(
                    "bindtextdomain",
                    FunctionDescriptor.ofVoid(ADDRESS, ADDRESS),
                    arena.allocateFrom("libc"),
                    arena.allocateFrom(folder.toString()));
            call("setlocale", FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS), LC_MESSAGES, arena.allocateFrom(LOCALE));
        }
    }

    /** A gettext file: the magic number, the version, one message, where its two tables are, no hash table, and the tables. */
    private static byte[] catalogue() {
        int[] words = {0x950412de, 0, 1, 28, 36, 0, 0, ENGLISH.length(), 44, GERMAN.length(), 45 + ENGLISH.length()};
        var file = ByteBuffer.allocate(128);
        file.asIntBuffer().put(words);
        return file.put(44, (ENGLISH + '\0' + GERMAN).getBytes(US_ASCII)).array();
    }

    @SuppressWarnings("restricted")
    private static void call(String function, FunctionDescriptor signature, Object... arguments) throws Throwable {
        Linker linker = Linker.nativeLinker();
        linker.downcallHandle(linker.defaultLookup().findOrThrow(function), signature)
                .invokeWithArguments(arguments);
    }
}
