package dev.driftwood.replication;

import java.util.concurrent.CompletableFuture;

/** A group gave no answer. The subclass says what the caller may conclude. */
public abstract sealed class GroupFailure extends Exception permits NotApplied, OutcomeUnknown {
    GroupFailure(String why) {
        // These are everyday outcomes under faults and overload, when a stack trace is least affordable.
        super(why, null, false, false);
    }

    /** Of a proposal that has ended. Any failure that does not prove otherwise leaves its outcome unknown. */
    public static <T> T resultOf(CompletableFuture<T> done) throws NotApplied, OutcomeUnknown {
        if (!done.isCompletedExceptionally()) {
            return done.resultNow();
        }
        if (done.exceptionNow() instanceof NotApplied refusal) {
            throw refusal;
        }
        throw new OutcomeUnknown(String.valueOf(done.exceptionNow().getMessage()));
    }
}
