package dev.driftwood.continuation.run;

import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.continuation.prepare.ModuleParts;
import dev.driftwood.continuation.prepare.ModulePreparation;
import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.engine.jvm.JvmEngine;
import dev.driftwood.wasm.job.JobMemory;
import dev.driftwood.wasm.mapped.InPlaceProtobufFields;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.IntConsumer;

/** Prepares modules and loads them. It is safe to share between threads. */
public final class FunctionRuntime {
    /** Sandboxes that are kept for the next run are off the heap, within this fraction of its size. */
    public static final int HEAP_OVER_IDLE_SANDBOXES = 8;

    private final Engine engine;
    private final WrittenPages writtenPages;
    private final IdleSandboxes idle;

    public FunctionRuntime() {
        this(new JvmEngine(), WrittenPages.best());
    }

    public FunctionRuntime(Engine engine, WrittenPages writtenPages) {
        this(engine, writtenPages, IdleSandboxes.OF_PROCESS);
    }

    FunctionRuntime(Engine engine, WrittenPages writtenPages, IdleSandboxes idle) {
        this.idle = idle;
        this.engine = engine;
        this.writtenPages = writtenPages;
    }

    /**
     * Validates the {@linkplain ModuleParts#code code} of a plain {@code wasm32-wasi} module, makes it able to pause, and compiles it. This takes seconds, in
     * child processes, so do it once for each version and store the result.
     *
     * @throws UncheckedIOException if this machine is at fault, as when its disk is full or the memory is taken
     */
    public MappedBytes prepareCode(MappedBytes code, JobMemory memory, IntConsumer progress)
            throws InvalidModuleException {
        Optional<PreparedCache> cache = PreparedCache.ofThisProcess();
        try {
            return cache.isPresent()
                    ? cache.get().prepareCode(code, memory, progress)
                    : ModulePreparation.inOwnProcesses(code, memory, progress);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Prepares a whole module, for a process that is not a node, and has no budget for compilers. */
    public byte[] prepare(byte[] wasm) throws InvalidModuleException {
        ModuleParts parts = ModuleParts.of(wasm);
        return parts.joinTo(prepareCode(parts.code(), JobMemory.UNBUDGETED, _ -> {}));
    }

    /**
     * Loads what {@link #prepare} returned, on any node. The array is kept, and must not change. It holds JVM code that
     * will run unconfined, so it must never come from a client.
     */
    public LoadedFunction load(byte[] prepared) throws InvalidModuleException {
        LoadedCode code = unchecked(PreparedCode.parse(MappedBytes.of(prepared)));
        return code.withImage(code.ownImage());
    }

    /** As {@link #load}, for a caller that has several images for one module's code, or that captures its start-up. */
    public LoadedCode loadCode(MappedBytes prepared) throws InvalidModuleException {
        LoadedCode code = unchecked(PreparedCode.parse(prepared));
        code.check();
        return code;
    }

    private LoadedCode unchecked(PreparedCode code) throws InvalidModuleException {
        return new LoadedCode(code, codeOf(code, _ -> {}), engine, writtenPages, idle);
    }

    /**
     * Does ahead of time what {@link #load} would otherwise do for a module that was prepared for another engine. The
     * result is a prepared module for this runtime's engine alone.
     */
    public MappedBytes compile(MappedBytes prepared, IntConsumer progress) throws InvalidModuleException {
        PreparedCode code = PreparedCode.parse(prepared);
        MappedBytes compiled = codeOf(code, progress);
        try {
            return MappedBytes.writtenBy(out -> {
                code.module().writeTo(out);
                InPlaceProtobufFields.append(out, PreparedModule.PROGRAM_IMAGE_FIELD_NUMBER, code.ownImage());
                for (var names = code.functionNames().iterator(); names.hasNext(); ) {
                    InPlaceProtobufFields.append(out, PreparedModule.FUNCTION_NAMES_FIELD_NUMBER, names.next());
                }
                InPlaceProtobufFields.appendMapEntry(
                        out, PreparedModule.COMPILED_FIELD_NUMBER, engine.name(), compiled);
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private MappedBytes codeOf(PreparedCode code, IntConsumer progress) throws InvalidModuleException {
        MappedBytes compiled = code.compiled().get(engine.name());
        if (compiled != null) {
            return compiled;
        }
        Optional<PreparedCache> cache = PreparedCache.ofThisProcess();
        try {
            return cache.isPresent()
                    ? cache.get().compile(engine, code.module().getHash(), code.wasm(), progress)
                    : engine.compile(code.wasm(), progress);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
