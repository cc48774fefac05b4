package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.wire.TaskOrder;
import dev.driftwood.invocation.wire.TaskReport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Starts the tasks of forks on this node, and carries their reports back from wherever they have gone. */
public interface TaskRunner {
    /** Returns nothing if there is no memory for a copy of the continuation, which stays usable either way. */
    Optional<Copies> copy(Attempt parent, Continuation rest);

    /** Returns whether the parent still waits for this task, or may do. */
    boolean report(Attempt task, TaskReport.Builder report);

    /** One fork, as its parent sees it. Tasks that are still running when it is closed are no longer wanted. */
    interface Copies extends AutoCloseable {
        /** How many tasks there is room for at once. It is at least one. */
        int width();

        /** An order with an address for its reports, which come to {@link #await}. */
        TaskOrder.Builder newOrder();

        void start(Attempt task);

        /** Present if this node has no room for the tasks to share one heap, so that each start takes the time to copy it. */
        default Optional<GuestMemoryLease.Excess> lackToShare() {
            return Optional.empty();
        }

        /** Reports from this run are no longer wanted. */
        void forget(TaskOrder order);

        Optional<TaskReport> await(Duration patience);

        /** Does blocking work for several tasks at once, and returns the results in their order. */
        <T, R> List<R> inParallel(List<T> items, Function<T, R> work);

        /** Whether the parent may keep the results that have come. It may wait while others make room. */
        boolean awaitRoom();

        /** How long a task may be silent before it is taken to be lost. */
        Duration patience();

        long nanoTime();

        @Override
        void close();
    }
}
