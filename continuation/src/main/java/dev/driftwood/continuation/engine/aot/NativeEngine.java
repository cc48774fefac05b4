package dev.driftwood.continuation.engine.aot;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.driftwood.continuation.InvalidModuleException;
import dev.driftwood.continuation.engine.Engine;
import dev.driftwood.continuation.job.Job;
import dev.driftwood.continuation.job.JobMemory;
import dev.driftwood.continuation.wire.NativeCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Compiling takes up to minutes of CPU time and needs the tools. Loading takes a millisecond and needs none. */
public final class NativeEngine implements Engine {
    /** What clang needs for a part with a very long function. Most parts need a third of this. */
    private static final long BYTES_PER_COMPILER = 256 << 20;

    private final int compilers;
    private final JobMemory memory;

    /** @param compilers how many processes may compile one module at once */
    public NativeEngine(int compilers) {
        this(compilers, JobMemory.UNBUDGETED);
    }

    /** Uses fewer processes if the memory is too small for that many. */
    public NativeEngine(int compilers, JobMemory memory) {
        this.compilers = Math.clamp(memory.limitBytes() / BYTES_PER_COMPILER, 1, compilers);
        this.memory = memory;
    }

    /** Empty if this machine has the tools, in the versions whose output has been checked. */
    public static Optional<String> whyItCannotCompile() {
        return Toolchain.shortcoming(System.getenv().getOrDefault("PATH", "/usr/bin"));
    }

    @Override
    public String name() {
        return "native-6-" + Toolchain.PROCESSOR;
    }

    /** Throws {@link UncheckedIOException} if this machine is at fault, and not the module. */
    @Override
    public ByteString compile(byte[] wasm) throws InvalidModuleException {
        whyItCannotCompile().ifPresent(why -> {
            throw new UncheckedIOException(new IOException("the native engine cannot compile here, because " + why));
        });
        var outline = new Outline(wasm);
        try (var job = new Job(memory)) {
            List<Path> parts = Parts.write(job, outline);
            Path library = Toolchain.build(job, parts, compilers);
            return NativeCode.newBuilder()
                    .setLibrary(ByteString.copyFrom(Files.readAllBytes(library)))
                    .addAllInitialGlobals(outline.initialGlobals())
                    .addAllImportParameterCounts(outline.importParameterCounts())
                    .build()
                    .toByteString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Code load(ByteString compiled) throws InvalidModuleException {
        try {
            CodedInputStream input = compiled.newCodedInput();
            input.enableAliasing(true);
            return new NativeLibrary(NativeCode.parseFrom(input));
        } catch (IOException | IllegalArgumentException e) {
            throw new InvalidModuleException("its native code cannot be loaded here: " + e.getMessage(), e);
        }
    }
}
