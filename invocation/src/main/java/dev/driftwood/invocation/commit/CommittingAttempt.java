package dev.driftwood.invocation.commit;

import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import java.util.Optional;
import java.util.function.Consumer;

/** An attempt, as its commit sees it. One that started early learns its number from its first step at home. */
public interface CommittingAttempt {
    Request request();

    boolean isAccepted();

    /** Whether it should rather have its send refused than wait for what its node is short of. Any thread may ask. */
    default boolean mayBeRefused() {
        return !isAccepted();
    }

    InvocationNumber number();

    void acceptedAs(InvocationNumber number);

    /** Present if its client waits, and takes the outcome there before home has recorded it. */
    default Optional<Consumer<Entry>> waitingClient() {
        return Optional.empty();
    }

    /** Its time begins to run only when it is accepted. */
    default Optional<InvocationDeadline> deadline() {
        return Optional.empty();
    }

    /** Whether rivals may be queueing behind it. Any thread may ask. */
    default boolean holdsTurn() {
        return false;
    }

    /** Whether a commit that waited for company might make it late. */
    default boolean isNearlyDue() {
        return false;
    }
}
