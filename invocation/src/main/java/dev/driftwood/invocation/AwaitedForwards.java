package dev.driftwood.invocation;

import com.google.protobuf.BoolValue;
import com.google.protobuf.StringValue;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a call that was passed on from looking new to its peer, wherever it has waited on its way. Only the node that its client reached
 * knows its age, so the peer asks that node before it takes the call. Thread-safe.
 */
final class AwaitedForwards {
    private static final Rpc<StringValue, BoolValue> IS_FRESH =
            Rpc.of("invocation.forward.fresh", TrafficClass.CONTROL, StringValue.parser(), BoolValue.parser());

    /** For the call to reach its peer, and again for the answer to that peer's question. */
    static final Duration TIME_ON_THE_WAY = Duration.ofSeconds(2);

    interface Forward extends AutoCloseable {
        @Override
        void close();
    }

    private final Transport transport;
    private final MonotonicClock clock;
    private final Map<String, Deadline> freshUntil = new ConcurrentHashMap<>();

    AwaitedForwards(Transport transport, MonotonicClock clock) {
        this.transport = transport;
        this.clock = clock;
        transport.serveAsync(IS_FRESH, (id, _) -> {
            Deadline until = freshUntil.get(id.getValue());
            return CompletableFuture.completedFuture(BoolValue.of(until != null && !until.hasPassed()));
        });
    }

    /** Close it once the peer's reply is no longer awaited. */
    Forward begin(String id) {
        Deadline until = Deadline.after(clock, TIME_ON_THE_WAY);
        freshUntil.put(id, until);
        return () -> freshUntil.remove(id, until);
    }

    /** Whether the sender has only just passed a call with this id on, and still waits for it. */
    boolean isFresh(NodeId sender, String id) {
        Deadline deadline = Deadline.after(clock, TIME_ON_THE_WAY);
        try {
            return transport
                            .call(sender, IS_FRESH, StringValue.of(id), deadline)
                            .getValue()
                    && !deadline.hasPassed();
        } catch (CallFailed _) {
            return false;
        }
    }
}
