package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.engine.jvm.JvmEngine;
import dev.driftwood.wasm.job.JobMemory;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Prepared modules kept in a folder, for a host that starts many short-lived clusters with the same functions. It holds
 * code that nodes will run, so only their own user may be able to write to it. Once it outgrows its limit, the
 * entries that were used least recently are deleted.
 */
public record PreparedCache(Path folder, long maxBytes) {
    /**
     * The system property that names the folder. A hit saves preparing, which took 1 s for a small function and 9 s for
     * {@code preview} (journal 08). Without it nothing is cached, since a cluster keeps what it has prepared in its
     * store. Set it where many new clusters deploy the same modules, as the lab does.
     */
    public static final String PROPERTY = "driftwood.prepared.cache";

    private static final long USUAL_MAX_BYTES = 1L << 30;
    /** An entry's name is a SHA-256 and the form that the module is in. Other files in the folder are left alone. */
    private static final Pattern ENTRY = Pattern.compile("[0-9a-f]{64}\\..*(?<!\\.partial)");

    private record Entry(File file, long bytes, long usedAtMillis) {}

    private interface Work {
        MappedBytes result() throws InvalidModuleException, IOException;
    }

    public PreparedCache(Path folder) {
        this(folder, USUAL_MAX_BYTES);
    }

    public static Optional<PreparedCache> ofThisProcess() {
        return Optional.ofNullable(System.getProperty(PROPERTY)).map(Path::of).map(PreparedCache::new);
    }

    public byte[] prepare(byte[] wasm) throws InvalidModuleException, IOException {
        ModuleParts parts = ModuleParts.of(wasm);
        return parts.joinTo(prepareCode(parts.code(), JobMemory.UNBUDGETED, _ -> {}));
    }

    public MappedBytes prepareCode(MappedBytes code, JobMemory memory, IntConsumer progress)
            throws InvalidModuleException, IOException {
        return remembered(
                ModulePreparation.sha256(code),
                ModulePreparation.FORMAT + "." + new JvmEngine().name(),
                () -> ModulePreparation.inOwnProcesses(code, memory, progress));
    }

    /** For a process that is not a node. */
    public ByteString compile(Engine engine, PreparedModule module) throws InvalidModuleException, IOException {
        return compile(engine, module.getHash(), MappedBytes.of(module.getWasm().toByteArray()), _ -> {})
                .toByteString();
    }

    public MappedBytes compile(Engine engine, ByteString hash, MappedBytes wasm, IntConsumer progress)
            throws InvalidModuleException, IOException {
        return remembered(hash, engine.name(), () -> engine.compile(wasm, progress));
    }

    private MappedBytes remembered(ByteString hash, String form, Work work) throws InvalidModuleException, IOException {
        String name = HexFormat.of().formatHex(hash.toByteArray()) + "." + form;
        Path file = folder.resolve(name);
        if (Files.exists(file)) {
            var _ = file.toFile().setLastModified(System.currentTimeMillis());
            return MappedBytes.of(file);
        }
        MappedBytes result = work.result();
        Path partial = Files.createTempFile(Files.createDirectories(folder), name, ".partial");
        try (var out = new FileOutputStream(partial.toFile())) {
            result.writeTo(out);
            out.getFD().sync();
        }
        Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
        prune();
        return result;
    }

    private void prune() throws IOException {
        List<Entry> newestFirst;
        try (Stream<Path> files = Files.list(folder)) {
            newestFirst = files.map(Path::toFile)
                    .filter(file -> ENTRY.matcher(file.getName()).matches())
                    .map(file -> new Entry(file, file.length(), file.lastModified()))
                    .sorted(Comparator.comparingLong(Entry::usedAtMillis).reversed())
                    .toList();
        }
        long bytes = 0;
        for (Entry entry : newestFirst) {
            bytes += entry.bytes();
            if (bytes > maxBytes) {
                Files.deleteIfExists(entry.file().toPath());
            }
        }
    }
}
