package dev.driftwood.invocation.host;

import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import java.time.Duration;
import java.util.function.Consumer;

/** Takes a committed ending straight to the node where its client waits. It is a shortcut: waiters also ask home. */
public final class CompletionNotifier {
    private static final Rpc<Entry, Empty> ENDED =
            Rpc.of("invocation.ended", TrafficClass.CONTROL, Entry.parser(), Empty.parser());
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Transport transport;

    /** @param onEnded is told of each ending that comes here, whether or not its client still waits */
    public CompletionNotifier(Transport transport, Consumer<Entry> onEnded) {
        this.transport = transport;
        transport.serve(ENDED, (entry, _) -> {
            onEnded.accept(entry);
            return Empty.getDefaultInstance();
        });
    }

    public void announce(Entry ended) {
        try {
            transport.tell(NodeId.parse(ended.getRequest().getGateway()), ENDED, ended, Deadline.after(PATIENCE));
        } catch (CallFailed _) {
            // If anyone still waits there, they will ask home.
        }
    }
}
