package dev.driftwood.wasm.engine.aot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Guests;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

/** Libraries are kept under the engine's name, so one name must never stand for two kinds of behaviour. */
class EngineNameTest {
    @Test
    void theNameChangesWithTheBindingThatEveryLibraryContains() throws IOException {
        var binding = new CRC32();
        for (String name : List.of("vectors.h", "binding.h")) {
            try (InputStream header = Objects.requireNonNull(NativeEngine.class.getResourceAsStream(name))) {
                binding.update(header.readAllBytes());
            }
        }

        assertThat(Guests.NATIVE.name() + " has " + Long.toHexString(binding.getValue()))
                .as("if any guest could tell the new code from the old, raise the number in the engine's name")
                .isEqualTo("native-11-" + ClangToolchain.PROCESSOR + " has 82c92e05");
    }
}
