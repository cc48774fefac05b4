package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.wire.Prefix;

/** Stands for the invocations that are waiting to take over an attempt's computing. */
public interface SharedRunListener {
    /**
     * The attempt has come as far as those invocations are known to agree with it: to a new look at its inputs, to its
     * first write, or to its end. This only borrows the step, and must not wait.
     *
     * @param prefix all but the function's state and its looks
     */
    void prefixEnded(Attempt leader, Prefix.Builder prefix, Step step);
}
