package dev.driftwood.invocation.host;

import com.google.protobuf.Empty;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Takes a committed ending straight to the node where its client waits. It is a shortcut: waiters also ask home. */
public final class CompletionNotifier {
    private static final Rpc<Entry, Empty> ENDED =
            Rpc.of("invocation.ended", TrafficClass.CONTROL, Entry.parser(), Empty.parser());
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** What is charged for a waiting client covers such an entry. */
    private static final int UNCHARGED_BYTES = 8 << 10;

    private final Transport transport;
    private final Budget memory;
    private final Map<SendId, Waiter> waiters = new ConcurrentHashMap<>();

    /**
     * @param memory pays for a large ending until its waiter is closed
     * @param onEnded is told of each ending that comes here, whether or not its client still waits
     */
    public CompletionNotifier(Transport transport, Budget memory, Consumer<Entry> onEnded) {
        this.memory = memory;
        this.transport = transport;
        transport.serve(ENDED, (entry, _) -> {
            onEnded.accept(entry);
            Waiter waiter = waiters.get(SendId.of(entry.getRequest()));
            if (waiter != null) {
                waiter.deliver(entry);
            }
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

    /** Listens for the ending of the invocation that this very send starts. */
    public Waiter expect(Request request) {
        var waiter = new Waiter(SendId.of(request));
        waiters.put(waiter.send, waiter);
        return waiter;
    }

    public final class Waiter implements AutoCloseable {
        private final SendId send;
        private final BlockingQueue<Entry> ending = new ArrayBlockingQueue<>(1);

        private Optional<Budget.Lease> paid = Optional.empty();
        private boolean isClosed;

        private Waiter(SendId send) {
            this.send = send;
        }

        /** An ending that finds no memory is dropped, and the waiter asks home for it. */
        private synchronized void deliver(Entry ended) {
            if (isClosed || paid.isPresent()) {
                return;
            }
            int bytes = ended.getSerializedSize();
            paid = memory.tryTake(bytes > UNCHARGED_BYTES ? (long) RunSupervisor.HEAP_WEIGHT * bytes : 0);
            paid.ifPresent(_ -> ending.offer(ended));
        }

        public Optional<Entry> await(Deadline deadline) throws InterruptedException {
            return Optional.ofNullable(ending.poll(deadline.remainingNanos(), TimeUnit.NANOSECONDS));
        }

        /** Like {@link #await}, but leaves the ending for that to take. */
        public boolean hasEndedBy(Deadline deadline) {
            try {
                Optional<Entry> ended = await(deadline);
                ended.ifPresent(ending::offer);
                return ended.isPresent();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                return true;
            }
        }

        @Override
        public synchronized void close() {
            isClosed = true;
            paid.ifPresent(Budget.Lease::close);
            waiters.remove(send);
        }
    }
}
