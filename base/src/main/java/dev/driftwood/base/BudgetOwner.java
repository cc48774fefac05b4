package dev.driftwood.base;

import org.jspecify.annotations.Nullable;

/**
 * A client on whose behalf memory is held, and which therefore decides for how long. A {@link Budget} for clients charges
 * each lease to the borrower that the taking thread works for. Thread-safe.
 */
public interface BudgetOwner {
    /** Bound on the thread that serves a client's connection. */
    ScopedValue<BudgetOwner> CURRENT = ScopedValue.newInstance();

    /** Whether it has shown no key. A form or a URL that somebody else has signed is no key. */
    boolean isStranger();

    /** For how much longer than is tolerated it has kept this node waiting. Not positive unless it is being waited for. */
    long overdueNanos();

    /** Closes its connection, which frees all that it holds in a moment. Never blocks. */
    void evict();

    static @Nullable BudgetOwner current() {
        return CURRENT.isBound() ? CURRENT.get() : null;
    }
}
