package dev.driftwood.continuation.run;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;

/**
 * One module's idle sandboxes, a couple for each core. A thread starts looking at a place of its own, so it usually
 * gets back the memory that is still in its cache, and threads do not contend.
 */
final class SandboxPool {
    private static final int PLACES = 2 * Runtime.getRuntime().availableProcessors();
    /** Array elements between two places, so that they lie in different cache lines. */
    private static final int SPACING = 16;

    private final AtomicReferenceArray<Sandbox> idle = new AtomicReferenceArray<>(PLACES * SPACING);
    private final Spares spares = new Spares();
    private final Supplier<Sandbox> fresh;

    SandboxPool(Supplier<Sandbox> fresh) {
        this.fresh = fresh;
    }

    Sandbox take() {
        for (int i = 0; i < PLACES; i++) {
            Sandbox found = idle.get(place(i));
            if (found != null && idle.compareAndSet(place(i), found, null)) {
                return found;
            }
        }
        Sandbox spare = spares.take();
        return spare != null ? spare : fresh.get();
    }

    void giveBack(Sandbox sandbox) {
        sandbox.reset();
        for (int i = 0; i < PLACES; i++) {
            if (idle.get(place(i)) == null && idle.compareAndSet(place(i), null, sandbox)) {
                return;
            }
        }
        if (!spares.keep(sandbox)) {
            sandbox.slot.close();
        }
    }

    private static int place(int probe) {
        return (int) ((2 * Thread.currentThread().threadId() + probe) % PLACES) * SPACING;
    }
}
