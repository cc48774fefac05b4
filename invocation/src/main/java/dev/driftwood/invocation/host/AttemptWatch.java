package dev.driftwood.invocation.host;

import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import java.util.function.Consumer;

/** What a gateway does about the attempts of a send that takes long. */
public interface AttemptWatch {
    /**
     * Returns at once. Until the send has its hedge or its reply, {@code hedge} is called whenever a rival would overtake its attempt.
     *
     * @param usualCpu of the calls of its function
     * @param hedge is given the node that the attempt is on
     */
    void whenBehind(WaitingSends.Waiter waiter, Duration usualCpu, Consumer<NodeId> hedge);

    /** Stops all attempts of a send whose invocation has ended. It never waits. */
    void stopAll(Request request);
}
