package dev.driftwood.store.file;

import dev.driftwood.base.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Makes the system calls of one disk. A call to a silent disk may never return, so one to an extra disk has a thread of its own,
 * and its caller goes on once the disk is given up. Nothing else ends the wait, so no call outlasts its caller's locks while the
 * disk is in service. Thread-safe.
 */
final class DiskCalls {
    private static final Duration LOOK_INTERVAL = Duration.ofSeconds(1);

    final boolean mayOutlastTheirCallers;

    private final Executor threads;
    private final Set<Runnable> onGivingUp = ConcurrentHashMap.newKeySet();
    private volatile boolean isGivenUp;

    private DiskCalls(Executor threads, boolean mayOutlastTheirCallers) {
        this.mayOutlastTheirCallers = mayOutlastTheirCallers;
        this.threads = threads;
    }

    /** That one is never given up. */
    static DiskCalls toMainDisk() {
        return new DiskCalls(Runnable::run, false);
    }

    static DiskCalls toExtraDisk() {
        return new DiskCalls(
                Executors.newCachedThreadPool(
                        Thread.ofPlatform().name("disk-call-", 0).daemon().factory()),
                true);
    }

    void giveUp() {
        isGivenUp = true;
        onGivingUp.forEach(Runnable::run);
    }

    /** Lasts, if it is asked again and again, for as long as the disk is in service. */
    Deadline patience() {
        return ChecksumVerifyingFile.endless().atMost(isGivenUp ? Duration.ZERO : LOOK_INTERVAL);
    }

    /** @throws DiskTooSlowException if the disk is given up first */
    <T> T get(DiskWriters.Write<T> call) throws IOException {
        var result = new CompletableFuture<T>();
        Runnable fail = () -> result.completeExceptionally(new DiskTooSlowException());
        onGivingUp.add(fail);
        try {
            if (isGivenUp) {
                throw new DiskTooSlowException();
            }
            threads.execute(() -> {
                try {
                    result.complete(call.run());
                } catch (IOException | RuntimeException | Error e) {
                    result.completeExceptionally(e);
                }
            });
            return DiskWriters.outcomeOf(result);
        } finally {
            onGivingUp.remove(fail);
        }
    }

    <T> T getOr(T ifGivenUp, DiskWriters.Write<T> call) {
        try {
            return get(call);
        } catch (IOException _) {
            return ifGivenUp;
        }
    }

    void run(BlobStore.Step step) throws IOException {
        var _ = get(() -> {
            step.run();
            return true;
        });
    }
}
