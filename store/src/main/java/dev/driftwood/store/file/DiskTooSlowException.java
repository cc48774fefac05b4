package dev.driftwood.store.file;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.TimeoutScheduler;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A reader or a writer has stopped waiting for the disk. That says nothing against the file. */
public final class DiskTooSlowException extends IOException {

    DiskTooSlowException() {
        super("the disk did not answer in time");
    }

    /** Waits for the work to end, however it ends, and asks for more patience each time that runs out. */
    static void unlessDone(CompletableFuture<?> work, Supplier<Deadline> patience) throws DiskTooSlowException {
        try {
            while (!work.isDone()) {
                Deadline until = patience.get();
                if (until.hasPassed()) {
                    throw new DiskTooSlowException();
                }
                var _ = TimeoutScheduler.await(work, until);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new DiskTooSlowException();
        }
    }
}
