package dev.driftwood.invocation.commit;

import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.wire.Request;

/** An attempt, as its commit sees it. One that started early learns its number from its first step at home. */
public interface CommittingAttempt {
    Request request();

    boolean isAccepted();

    InvocationNumber number();

    void acceptedAs(InvocationNumber number);

    /** Whether rivals may be queueing behind it. Any thread may ask. */
    default boolean holdsTurn() {
        return false;
    }

    /** Whether a commit that waited for company might make it late. */
    default boolean isNearlyDue() {
        return false;
    }
}
