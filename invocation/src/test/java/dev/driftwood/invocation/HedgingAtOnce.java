package dev.driftwood.invocation;

import dev.driftwood.invocation.host.AttemptWatch;
import dev.driftwood.invocation.host.WaitingSends;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import java.util.function.Consumer;

/** Has every slow call hedged, and leaves the loser running. That is the worst that the commit protocol can meet. */
record HedgingAtOnce() implements AttemptWatch {
    @Override
    public void whenBehind(WaitingSends.Waiter waiter, Duration usualCpu, Consumer<NodeId> hedge) {
        hedge.accept(LoneTransport.SELF);
    }

    @Override
    public void stopAll(Request request) {}
}
