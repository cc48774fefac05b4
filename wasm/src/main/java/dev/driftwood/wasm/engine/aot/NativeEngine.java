package dev.driftwood.wasm.engine.aot;

import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.job.ChildJvm;
import dev.driftwood.wasm.job.ChildProcessJob;
import dev.driftwood.wasm.job.JobMemory;
import dev.driftwood.wasm.mapped.InPlaceProtobufFields;
import dev.driftwood.wasm.mapped.MappedBytes;
import dev.driftwood.wasm.wire.NativeCode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.function.IntConsumer;

/** Compiling takes up to minutes of CPU time and needs the tools. Loading takes a millisecond and needs none. */
public final class NativeEngine implements Engine {
    /** What clang needs for a part with a very long function. Most parts need a third of this. */
    private static final long BYTES_PER_COMPILER = 256 << 20;

    /** Of code that is translated at once. Its C takes ten times as much on the disk, and is deleted before the next. */
    private static final int SLICE_BYTES = 8 << 20;

    /** What the optimiser may use for a slice. That is several times what real code needs. */
    private static final Duration BASE_CPU = Duration.ofSeconds(20);

    private static final int BYTES_PER_CPU_SECOND = 3 << 10;

    /** It leaves an invocation time to run on another node. */
    private static final Duration PATIENCE_WITH_THE_DISK = Duration.ofSeconds(5);

    private static final String SEARCH_PATH = System.getenv().getOrDefault("PATH", "/usr/bin");

    private final int compilers;
    private final JobMemory memory;
    private final Duration patience;

    /** @param compilers how many processes may compile one module at once */
    public NativeEngine(int compilers) {
        this(compilers, JobMemory.UNBUDGETED);
    }

    /** Uses fewer processes if the memory is too small for that many. */
    public NativeEngine(int compilers, JobMemory memory) {
        this(compilers, memory, PATIENCE_WITH_THE_DISK);
    }

    /** @param patience how long a load waits for the disk */
    public NativeEngine(int compilers, JobMemory memory, Duration patience) {
        this.patience = patience;
        this.compilers = Math.clamp(memory.limitBytes() / BYTES_PER_COMPILER, 1, compilers);
        this.memory = memory;
    }

    /** Empty if this machine has the tools. */
    public static Optional<String> whyItCannotCompile() {
        return ClangToolchain.shortcoming(SEARCH_PATH);
    }

    @Override
    public String name() {
        return "native-11-" + ClangToolchain.PROCESSOR;
    }

    /** Throws {@link UncheckedIOException} if this machine is at fault, and not the module. */
    @Override
    public MappedBytes compile(MappedBytes wasm, IntConsumer progress) throws InvalidModuleException {
        try (var job = new ChildProcessJob(memory)) {
            try (OutputStream input = Files.newOutputStream(job.file(ModuleTranslator.INPUT))) {
                wasm.writeTo(input);
            }
            var toolchain = new ClangToolchain(job, SEARCH_PATH);
            compileInSlices(job, toolchain, wasm.size(), progress);
            MappedBytes library = MappedBytes.of(toolchain.link());
            return MappedBytes.writtenBy(out -> {
                Files.copy(job.file(ModuleTranslator.SHAPE), out);
                InPlaceProtobufFields.append(out, NativeCode.LIBRARY_FIELD_NUMBER, library);
            });
        } catch (InvalidModuleException e) {
            whyItCannotCompile().ifPresent(why -> {
                throw new UncheckedIOException(new IOException("this machine cannot compile, because " + why, e));
            });
            throw e;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Code load(MappedBytes compiled) throws InvalidModuleException {
        try {
            return LibraryLoader.load(compiled, patience);
        } catch (IOException | IllegalArgumentException e) {
            throw new InvalidModuleException("its native code cannot be loaded here: " + e.getMessage(), e);
        }
    }

    private void compileInSlices(ChildProcessJob job, ClangToolchain toolchain, int moduleBytes, IntConsumer progress)
            throws InvalidModuleException, IOException {
        int slices = Math.ceilDiv(moduleBytes, SLICE_BYTES);
        Duration cpu = BASE_CPU.plusSeconds(moduleBytes / slices / BYTES_PER_CPU_SECOND);
        for (int slice = 0; slice < slices; slice++) {
            ChildJvm.run(
                    job,
                    moduleBytes,
                    () -> {},
                    ModuleTranslator.class,
                    Integer.toString(slice),
                    Integer.toString(slices));
            int before = slice;
            toolchain.compile(compilers, cpu, done -> progress.accept((int) (100 * (before + done) / slices)));
        }
    }
}
