package dev.driftwood.invocation.host;

import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.PackedEarlyStart;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;

/** A node, as the sends that come in through it see it. */
public interface GatewayNode extends PendingSubmission.Runner {
    /**
     * Starts a rival to the send's attempt. It shares no work, or it would only wait for the attempt that it is to overtake.
     *
     * @param avoided the node of that attempt
     */
    void startHedge(Request request, Duration age, PackedEarlyStart terms, NodeId avoided);

    boolean admitRetry(Duration cpu);

    void learnFrom(Entry ended);

    void forget(Request request);

    boolean isInBurst(Request request);

    Duration usualCpu(String code);
}
