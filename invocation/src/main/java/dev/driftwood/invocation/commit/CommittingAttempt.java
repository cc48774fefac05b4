package dev.driftwood.invocation.commit;

import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.wire.Request;

/** An attempt, as its commit sees it. One that started early learns its number from its first step at home. */
public interface CommittingAttempt {
    Request request();

    boolean isAccepted();

    InvocationNumber number();

    void acceptedAs(InvocationNumber number);
}
