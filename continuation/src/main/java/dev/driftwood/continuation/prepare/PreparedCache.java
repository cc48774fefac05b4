package dev.driftwood.continuation.prepare;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.engine.jvm.JvmEngine;
import dev.driftwood.wasm.job.JobMemory;
import dev.driftwood.wasm.mapped.InPlaceProtobufFields;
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
import java.util.Set;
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

    /** Names the folder in which a release has its shipped functions, prepared and compiled. It is only read. */
    private static final String RELEASE_PROPERTY = "driftwood.prepared.release";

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
        return Optional.ofNullable(System.getProperty(PROPERTY))
                .map(Path::of)
                .map(PreparedCache::new)
                .or(PreparedCache::ofTheRelease);
    }

    public static Optional<PreparedCache> ofTheRelease() {
        return Optional.ofNullable(System.getProperty(RELEASE_PROPERTY))
                .map(folder -> new PreparedCache(Path.of(folder), 0));
    }

    /** Names code together with the way in which this release prepares it. */
    public static String sourceOf(MappedBytes code) {
        return nameOf(ModulePreparation.sha256(code), ModulePreparation.FORMAT + "." + new JvmEngine().name());
    }

    /** The prepared and the compiled entry of that source, or nothing unless it has both. */
    public List<Path> entriesOf(String source, String engine) throws IOException {
        Path prepared = folder.resolve(source);
        if (!Files.isRegularFile(prepared)) {
            return List.of();
        }
        ByteString hash = new InPlaceProtobufFields(
                        MappedBytes.of(prepared),
                        Set.of(PreparedModule.HASH_FIELD_NUMBER),
                        Set.of(
                                PreparedModule.WASM_FIELD_NUMBER,
                                PreparedModule.COMPILED_FIELD_NUMBER,
                                PreparedModule.FUNCTION_NAMES_FIELD_NUMBER))
                .bytes(PreparedModule.HASH_FIELD_NUMBER)
                .toByteString();
        Path compiled = folder.resolve(nameOf(hash, engine));
        return Files.exists(compiled) ? List.of(prepared, compiled) : List.of();
    }

    public byte[] prepare(byte[] wasm) throws InvalidModuleException, IOException {
        ModuleParts parts = ModuleParts.of(wasm);
        return parts.joinTo(prepareCode(parts.code(), JobMemory.UNBUDGETED, _ -> {}));
    }

    public MappedBytes prepareCode(MappedBytes code, JobMemory memory, IntConsumer progress)
            throws InvalidModuleException, IOException {
        return remembered(sourceOf(code), () -> ModulePreparation.inOwnProcesses(code, memory, progress));
    }

    /** For a process that is not a node. */
    public ByteString compile(Engine engine, PreparedModule module) throws InvalidModuleException, IOException {
        return compile(engine, module.getHash(), MappedBytes.of(module.getWasm().toByteArray()), _ -> {})
                .toByteString();
    }

    public MappedBytes compile(Engine engine, ByteString hash, MappedBytes wasm, IntConsumer progress)
            throws InvalidModuleException, IOException {
        return remembered(nameOf(hash, engine.name()), () -> engine.compile(wasm, progress));
    }

    private static String nameOf(ByteString hash, String form) {
        return HexFormat.of().formatHex(hash.toByteArray()) + "." + form;
    }

    private MappedBytes remembered(String name, Work work) throws InvalidModuleException, IOException {
        Path file = folder.resolve(name);
        if (Files.exists(file)) {
            var _ = file.toFile().setLastModified(System.currentTimeMillis());
            return MappedBytes.of(file);
        }
        MappedBytes result = work.result();
        if (maxBytes == 0) {
            return result;
        }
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
