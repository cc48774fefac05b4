package dev.driftwood.invocation.commit;

import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.wire.Delegation;
import dev.driftwood.invocation.wire.Request;
import java.util.Optional;

/** An attempt, as its commit sees it. One that started early learns its number from its first step at home. */
public interface CommittingAttempt {
    Request request();

    boolean isAccepted();

    InvocationNumber number();

    void acceptedAs(InvocationNumber number);

    /** Its gateway's delegation, if it has that. It then has it no longer. */
    default Optional<Delegation> takeDelegation() {
        return Optional.empty();
    }
}
