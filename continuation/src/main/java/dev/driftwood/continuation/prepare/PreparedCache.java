package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.InvalidModuleException;
import dev.driftwood.continuation.engine.Engine;
import dev.driftwood.continuation.engine.jvm.JvmEngine;
import dev.driftwood.continuation.job.JobMemory;
import dev.driftwood.continuation.wire.PreparedModule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.Optional;

/**
 * Prepared modules kept in a folder, for a host that starts many short-lived clusters with the same functions. It holds
 * code that nodes will run, so only their own user may be able to write to it. It is never pruned.
 */
public record PreparedCache(Path folder) {
    /** The system property that names the folder. Without it, nothing is cached. */
    public static final String PROPERTY = "driftwood.prepared.cache";

    private interface Work {
        byte[] result() throws InvalidModuleException, IOException;
    }

    public static Optional<PreparedCache> ofThisProcess() {
        return Optional.ofNullable(System.getProperty(PROPERTY)).map(Path::of).map(PreparedCache::new);
    }

    public byte[] prepare(byte[] wasm) throws InvalidModuleException, IOException {
        return prepare(wasm, JobMemory.UNBUDGETED);
    }

    public byte[] prepare(byte[] wasm, JobMemory memory) throws InvalidModuleException, IOException {
        return remembered(
                Preparation.sha256(wasm),
                Preparation.FORMAT + "." + new JvmEngine().name(),
                () -> Preparation.inOwnProcesses(wasm, memory));
    }

    public ByteString compile(Engine engine, PreparedModule module) throws InvalidModuleException, IOException {
        return ByteString.copyFrom(remembered(
                module.getHash(),
                engine.name(),
                () -> engine.compile(module.getWasm().toByteArray()).toByteArray()));
    }

    private byte[] remembered(ByteString hash, String form, Work work) throws InvalidModuleException, IOException {
        String name = HexFormat.of().formatHex(hash.toByteArray()) + "." + form;
        Path file = folder.resolve(name);
        if (Files.exists(file)) {
            return Files.readAllBytes(file);
        }
        byte[] result = work.result();
        Path partial = Files.createTempFile(Files.createDirectories(folder), name, ".partial");
        Files.write(partial, result, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
        return result;
    }
}
