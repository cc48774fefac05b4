package dev.driftwood.continuation.run;

import dev.driftwood.continuation.memory.GuestMemorySlot;
import dev.driftwood.continuation.memory.InitialMemoryImage;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.Engine;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One program's loaded code and initial image, and the sandboxes that are made from them. Thread-safe.
 *
 * <p>The code and the image are reference-counted. Every sandbox, lent or idle, holds one reference, and the pool holds
 * one until it is closed. So they are freed as early as they can be, and never under a run.
 */
final class SandboxPool {
    private final LoadedCode shared;
    private final Engine.Code code;
    private final InitialMemoryImage image;
    private final WrittenPages writtenPages;
    private final IdleSandboxes idle;
    private final Runnable whenFreed;

    private int references = 1;
    private volatile boolean closed;

    SandboxPool(
            LoadedCode shared,
            InitialMemoryImage image,
            WrittenPages writtenPages,
            IdleSandboxes idle,
            Runnable whenFreed)
            throws InvalidModuleException {
        this.shared = shared;
        this.code = shared.acquire();
        this.image = image;
        this.writtenPages = writtenPages;
        this.idle = idle;
        this.whenFreed = whenFreed;
    }

    /** Returns null if the pool has been closed and its code has been freed. */
    @Nullable
    Sandbox take() {
        Sandbox used = idle.take(this);
        if (used != null || !tryRetain()) {
            return used;
        }
        try {
            return new Sandbox(this, new GuestMemorySlot(image, writtenPages, idle.largeHeaps), code);
        } catch (RuntimeException | Error e) {
            release();
            throw e;
        }
    }

    LongSupplier clock() {
        return idle.nanoClock;
    }

    void giveBack(Sandbox sandbox) {
        if (!sandbox.slot.isReusable()) {
            destroy(sandbox);
            return;
        }
        sandbox.reset();
        idle.put(this, sandbox);
        // Checked last, so that either this thread or the one in close() finds the sandbox in the cache.
        if (closed) {
            idle.evictAllOf(this);
        }
    }

    /** Call it at most once. */
    void close() {
        closed = true;
        idle.evictAllOf(this);
        release();
    }

    void destroy(Sandbox sandbox) {
        sandbox.slot.close();
        release();
    }

    private synchronized boolean tryRetain() {
        if (references == 0) {
            return false;
        }
        references++;
        return true;
    }

    private synchronized void release() {
        assert references > 0 : "a sandbox was destroyed twice, or its pool was closed twice";
        if (--references == 0) {
            image.close();
            shared.release();
            whenFreed.run();
        }
    }
}
