package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Step;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Makes throwaway copies of an attempt's continuations on this node, from memory that nothing else is waiting for. */
public interface ContinuationCopier {
    /** @param isCancelled ends any copy that is computing, once it is true */
    Session open(Attempt attempt, BooleanSupplier isCancelled);

    /** Holds the memory of some copies. They must all have ended or been closed before it is closed. */
    interface Session extends AutoCloseable {
        /** Returns the pending effect with a copy of {@code rest}, or {@link Step.Abandoned} if there is no memory. */
        Step copy(Continuation rest);

        /** Loads the attempt's function, and returns what runs a throwaway instance of it up to its first step. */
        Supplier<Step> starter();

        /** Whether there is memory to keep so many bytes on the heap until the session is closed. */
        boolean tryKeep(long bytes);

        @Override
        void close();
    }
}
