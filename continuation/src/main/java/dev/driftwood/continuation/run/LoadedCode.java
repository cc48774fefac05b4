package dev.driftwood.continuation.run;

import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.memory.InitialMemoryImage;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.continuation.wire.ProgramImage;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.mapped.MappedBytes;
import org.jspecify.annotations.Nullable;

/**
 * A prepared module's code on one engine, which any number of functions share, each with an image of its own. The engine's
 * code is loaded while one of those functions is, so the JVM engine also warms it up only once. Thread-safe.
 */
public final class LoadedCode {
    final PreparedCode prepared;

    private final MappedBytes compiled;
    private final Engine engine;
    private final WrittenPages writtenPages;
    private final IdleSandboxes idle;

    private Engine.@Nullable Code code;
    private int pools;

    LoadedCode(
            PreparedCode prepared, MappedBytes compiled, Engine engine, WrittenPages writtenPages, IdleSandboxes idle) {
        this.prepared = prepared;
        this.compiled = compiled;
        this.engine = engine;
        this.writtenPages = writtenPages;
        this.idle = idle;
    }

    /** Throws if the engine cannot load the code in this process. */
    void check() throws InvalidModuleException {
        acquire();
        release();
    }

    /** The image that was prepared with the code. It is empty if the code was prepared alone. */
    public MappedBytes ownImage() {
        return prepared.ownImage();
    }

    /** @param image a serialized {@link ProgramImage} of a module with this code, which must not come from a client */
    public LoadedFunction withImage(MappedBytes image) throws InvalidModuleException {
        return withImage(image, RunSupervisor.UNBOUNDED);
    }

    /**
     * @param image is not copied
     * @param keeper pays for the code and the laid-out image that the function's runs share, for as long as those exist.
     *     While it refuses, and once the function is unloaded, each run loads them for itself, and pays for that
     */
    public LoadedFunction withImage(MappedBytes image, RunSupervisor keeper) throws InvalidModuleException {
        return program(image, keeper);
    }

    /**
     * Runs the program until it first looks at its inputs or at an object, and makes that state its image. Call it on a
     * guest thread. The new image must be run only under limits that are no tighter than these.
     */
    public StartUpSnapshot captureStartUp(MappedBytes image, Limits limits, RunSupervisor supervisor)
            throws InvalidModuleException {
        LoadedProgram program = program(image, RunSupervisor.UNBOUNDED);
        long declarations = RunSupervisor.HEAP_WEIGHT * program.footprint.heapBytes();
        boolean isPaidFor = supervisor.tryReserve(declarations);
        try {
            return isPaidFor
                    ? StartUpSnapshot.capture(program, limits, supervisor)
                    : StartUpSnapshot.withoutMemory(image);
        } finally {
            program.unload();
            supervisor.release(isPaidFor ? declarations : 0);
        }
    }

    synchronized Engine.Code acquire() throws InvalidModuleException {
        if (code == null) {
            code = engine.load(compiled);
        }
        pools++;
        return code;
    }

    synchronized void release() {
        assert pools > 0 : "the code was released more often than it was acquired";
        if (--pools == 0 && code != null) {
            code.close();
            code = null;
        }
    }

    /** @param whenFreed is run once the pool's code and image have been freed */
    SandboxPool newPool(StoredImage image, Runnable whenFreed) throws InvalidModuleException {
        return new SandboxPool(this, new InitialMemoryImage(image.segments()), writtenPages, idle, whenFreed);
    }

    private LoadedProgram program(MappedBytes serialized, RunSupervisor keeper) throws InvalidModuleException {
        Engine.Code loaded = acquire();
        try {
            var image = new StoredImage(serialized);
            long offHeapBytes = Math.min(loaded.footprintBytes() - loaded.heapBytes(), Engine.Code.MOST_COUNTED_BYTES)
                    + InitialMemoryImage.footprintOf(image.segments());
            return new LoadedProgram(
                    this, image, new LoadedProgram.Footprint(loaded.heapBytes(), offHeapBytes), keeper);
        } catch (IllegalArgumentException e) {
            throw new InvalidModuleException("its image is damaged", e);
        } finally {
            release();
        }
    }

    int slowness() {
        return engine.slowness();
    }
}
