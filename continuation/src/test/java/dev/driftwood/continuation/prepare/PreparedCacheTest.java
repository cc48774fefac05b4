package dev.driftwood.continuation.prepare;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreparedCacheTest implements Engine {
    private static final int ENTRY_BYTES = 100;

    @TempDir
    Path folder;

    private final List<Integer> compiled = new ArrayList<>();

    @Test
    void beyondItsLimitItForgetsWhatWasUsedLeastRecently() throws IOException, InvalidModuleException {
        Path other = Files.createFile(folder.resolve("lock"));
        var cache = new PreparedCache(folder, 2 * ENTRY_BYTES);

        for (int module : List.of(1, 2, 1, 3, 1, 2)) {
            ageEveryFile();
            ByteString bytes = ByteString.fromHex("%02x".formatted(module).repeat(32));
            cache.compile(
                    this,
                    PreparedModule.newBuilder().setHash(bytes).setWasm(bytes).build());
        }

        assertThat(compiled).containsExactly(1, 2, 3, 2);
        assertThat(other).exists();
    }

    @Override
    public String name() {
        return "counting";
    }

    @Override
    public MappedBytes compile(MappedBytes wasm, IntConsumer progress) {
        compiled.add((int) wasm.toByteArray()[0]);
        return MappedBytes.of(new byte[ENTRY_BYTES]);
    }

    @Override
    public Code load(MappedBytes code) {
        throw new UnsupportedOperationException("a cache loads nothing");
    }

    private void ageEveryFile() throws IOException {
        try (var files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Files.setLastModifiedTime(
                        file,
                        FileTime.from(
                                Files.getLastModifiedTime(file).toInstant().minusSeconds(60)));
            }
        }
    }
}
