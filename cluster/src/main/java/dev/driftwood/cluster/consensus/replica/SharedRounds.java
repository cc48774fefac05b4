package dev.driftwood.cluster.consensus.replica;

import dev.driftwood.cluster.Alarms;
import dev.driftwood.cluster.Deadline;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task for many callers at the cost of one. A round answers everyone who was waiting when it began, and never
 * anyone who arrived during it. Rounds do not overlap.
 */
public final class SharedRounds<T> {
    private final Supplier<Optional<T>> task;
    private @Nullable CompletableFuture<Optional<T>> next;
    private boolean running;

    public SharedRounds(Supplier<Optional<T>> task) {
        this.task = task;
    }

    /** The result of a round that begins after this call. Empty if the round has none, or the deadline comes first. */
    public Optional<T> await(Deadline deadline) {
        var round = join();
        try {
            return Alarms.await(round, deadline) ? round.join() : Optional.empty();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }

    /** The same, but if no round is under way, {@code alone} is the round, and runs on the caller's own thread. */
    public Optional<T> await(Deadline deadline, Supplier<Optional<T>> alone) {
        if (!claim()) {
            return await(deadline);
        }
        try {
            return alone.get();
        } finally {
            release();
        }
    }

    private synchronized boolean claim() {
        boolean idle = !running;
        running = true;
        return idle;
    }

    private synchronized void release() {
        running = next != null;
        if (running) {
            Thread.startVirtualThread(this::runWhileWanted);
        }
    }

    synchronized CompletableFuture<Optional<T>> join() {
        if (next == null) {
            next = new CompletableFuture<>();
        }
        if (!running) {
            running = true;
            Thread.startVirtualThread(this::runWhileWanted);
        }
        return next;
    }

    private void runWhileWanted() {
        for (var round = begin(); round != null; round = begin()) {
            try {
                round.complete(task.get());
            } catch (RuntimeException e) {
                round.completeExceptionally(e);
            }
        }
    }

    private synchronized @Nullable CompletableFuture<Optional<T>> begin() {
        var round = next;
        next = null;
        running = round != null;
        return round;
    }
}
