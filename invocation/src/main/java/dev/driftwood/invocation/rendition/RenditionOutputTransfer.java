package dev.driftwood.invocation.rendition;

import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.invocation.wire.CaptureDelivery;
import dev.driftwood.invocation.wire.CaptureFailure;
import dev.driftwood.invocation.wire.CaptureProgress;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Takes what a function writes to its output, from wherever it runs, to the node that waits for the rendition. */
public final class RenditionOutputTransfer implements CapturedOutputs.Recipient {
    private static final Rpc<CaptureDelivery, BoolValue> DELIVER =
            Rpc.of("rendition.deliver", TrafficClass.CONTINUATION, CaptureDelivery.parser(), BoolValue.parser());
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** Charged for each draft on top of its bytes, so that many small appends are bounded too. */
    private static final int DRAFT_OVERHEAD_BYTES = 256;

    private final Transport transport;
    private final Budget memory;
    private final Map<String, Inbox> inboxes = new ConcurrentHashMap<>();

    /** @param bytes absent if the function succeeded without writing its output */
    record Output(Optional<ByteString> bytes, CaptureProgress progress) {}

    public RenditionOutputTransfer(Transport transport, Budget memory) {
        this.transport = transport;
        this.memory = memory;
        transport.serve(DELIVER, (delivery, _) -> {
            Inbox inbox = inboxes.get(delivery.getInvocation());
            return BoolValue.of(inbox != null && inbox.take(delivery));
        });
    }

    @Override
    public boolean deliver(Request request, CaptureDelivery.Builder delivery) {
        delivery.setInvocation(request.getId());
        try {
            return transport
                    .call(NodeId.parse(request.getGateway()), DELIVER, delivery.build(), Deadline.after(PATIENCE))
                    .getValue();
        } catch (CallFailed _) {
            return false;
        }
    }

    /** Holds the invocation's drafts in memory until it is closed. */
    Inbox expect(String invocation) {
        var inbox = new Inbox(invocation);
        inboxes.put(invocation, inbox);
        return inbox;
    }

    final class Inbox implements AutoCloseable {
        private final String invocation;
        private final CompletableFuture<Output> output = new CompletableFuture<>();
        private final Map<Long, ByteString> drafts = new HashMap<>();
        private final List<Budget.Lease> leases = new ArrayList<>();
        private volatile Optional<CaptureFailure> failure = Optional.empty();
        private boolean isClosed;

        private Inbox(String invocation) {
            this.invocation = invocation;
        }

        /** The first attempt to succeed completes it. */
        CompletableFuture<Output> output() {
            return output;
        }

        /** That of the last attempt whose function failed. */
        Optional<CaptureFailure> failure() {
            return failure;
        }

        private synchronized boolean take(CaptureDelivery delivery) {
            if (isClosed) {
                return false;
            }
            if (delivery.hasFailed()) {
                failure = Optional.of(delivery.getFailed());
                return true;
            }
            if (delivery.hasCompleted()) {
                CaptureProgress progress = delivery.getCompleted();
                output.complete(new Output(Optional.ofNullable(drafts.get(progress.getDraft())), progress));
                return true;
            }
            CaptureDelivery.Extension extension = delivery.getExtension();
            Optional<Budget.Lease> lease = memory.tryTake(
                    (long) RunSupervisor.HEAP_WEIGHT * (extension.getBytes().size() + DRAFT_OVERHEAD_BYTES));
            if (lease.isPresent()) {
                leases.add(lease.get());
                ByteString base = drafts.getOrDefault(extension.getBase(), ByteString.EMPTY);
                drafts.put(extension.getDraft(), base.concat(extension.getBytes()));
            }
            return lease.isPresent();
        }

        @Override
        public synchronized void close() {
            isClosed = true;
            inboxes.remove(invocation);
            drafts.clear();
            leases.forEach(Budget.Lease::close);
        }
    }
}
