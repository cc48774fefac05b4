package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Step;
import java.util.function.Supplier;

/** Where guest code runs. */
public interface GuestExecutor {
    /** Waits for the attempt's turn, and for its next step. What the guest throws is thrown here. */
    Step run(Attempt attempt, Supplier<Step> guest);
}
