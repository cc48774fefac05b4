package dev.driftwood.wasm.engine.aot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalRunner;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortableVectorsTest {
    /** Without {@code -march}, a native build gets the forms that the engine uses on old x86 processors, and on ARM, where {@code char} is unsigned. */
    @Test
    void oneSourceGivesTheSameBytesOnBothEnginesAndInTheFormsForOtherProcessors(@TempDir Path folder) {
        String program = folder.resolve("intrinsics").toString();
        String headers = "-I" + Guests.HOME.resolve("functions/native");
        Guests.output(
                new byte[0],
                "clang-19",
                "-O2",
                "-funsigned-char",
                headers,
                Guests.source("intrinsics").toString(),
                "-o",
                program);
        String expected = new String(Guests.output(new byte[0], program), UTF_8);

        assertThat(expected).hasLineCount(31);
        assertThat(Guests.c("intrinsics").each())
                .extracting(engine -> LocalRunner.inPlace(engine, new LocalObjects())
                        .run("{}")
                        .outcome())
                .containsOnly(new Outcome.Succeeded(expected, ""));
    }
}
