package dev.driftwood.invocation.host;

import com.google.protobuf.Empty;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.transport.CallFailed;
import dev.driftwood.cluster.transport.Lane;
import dev.driftwood.cluster.transport.Rpc;
import dev.driftwood.cluster.transport.Transport;
import dev.driftwood.invocation.attempt.WriteBudget;
import dev.driftwood.invocation.attempt.WriteGate;
import dev.driftwood.invocation.wire.WriteProgress;
import java.time.Duration;

/** Tells the node that let an attempt begin to write of the writes that it makes elsewhere. */
public final class WriteNews {
    private static final Rpc<WriteProgress, Empty> WROTE =
            Rpc.of("attempt.wrote", Lane.CONTROL, WriteProgress.parser(), Empty.parser());
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private WriteNews() {}

    /** Makes this node's gate. */
    public static WriteGate gateOn(Transport transport) {
        var gate = new WriteGate(
                transport.self().toString(),
                new WriteBudget(System::nanoTime),
                (node, progress) -> Thread.startVirtualThread(() -> send(transport, NodeId.parse(node), progress)));
        transport.serve(WROTE, (progress, _) -> {
            gate.hear(progress);
            return Empty.getDefaultInstance();
        });
        return gate;
    }

    private static void send(Transport transport, NodeId node, WriteProgress progress) {
        try {
            transport.call(node, WROTE, progress, Deadline.after(PATIENCE));
        } catch (CallFailed _) {
            // A share that is not heard of soon stops counting.
        }
    }
}
