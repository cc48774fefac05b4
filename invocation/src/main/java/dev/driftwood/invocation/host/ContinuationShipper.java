package dev.driftwood.invocation.host;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.AttemptShipper;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.ExecutionLeg;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.placement.LegForecast;
import dev.driftwood.invocation.wire.Receipt;
import dev.driftwood.invocation.wire.ShippedAttempt;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.RpcHandler;
import dev.driftwood.net.transport.RpcPayload;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.liveness.LinkThroughput;
import dev.driftwood.replication.liveness.PeerSuspicion;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends continuations to other nodes, and receives theirs. A receipt comes at once, before the function resumes. */
public final class ContinuationShipper implements AttemptShipper {
    private static final Rpc<ShippedAttempt, Receipt> SHIP = Rpc.of(
                    "attempt.ship", TrafficClass.CONTINUATION, ShippedAttempt.parser(), Receipt.parser())
            .endingWhenLate();

    /** A large heap travels with the other bulk, so that small continuations do not wait behind it. */
    private static final Rpc<ShippedAttempt, Receipt> SHIP_BULKY = Rpc.of(
                    "attempt.ship-bulky", TrafficClass.BULK, ShippedAttempt.parser(), Receipt.parser())
            .endingWhenLate();

    /** A node like this one has no room to receive more, and could only say so after the whole transfer. */
    private static final int BUDGET_OVER_LARGEST = 20;

    private static final int BULKY_BYTES = 768 << 10;
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** A large continuation gets more time, as if it could be this slow. */
    private static final int SLOWEST_BYTES_A_MILLISECOND = 4000;

    private static final Logger log = LoggerFactory.getLogger(ContinuationShipper.class);

    private final Transport transport;
    private final Budget memory;
    private final PeerLoadTable peerLoadTable;
    private final FunctionProfiles functionProfiles;
    private final PeerSuspicion liveness;
    private final WaitingSends sends;
    private final AttemptLocator locator;
    private final DistributionSummary shipped;

    public ContinuationShipper(
            Transport transport,
            PeerSuspicion liveness,
            Budget memory,
            PeerLoadTable peerLoadTable,
            FunctionProfiles functionProfiles,
            WaitingSends sends,
            AttemptLocator locator,
            MeterRegistry metrics) {
        this.sends = sends;
        this.locator = locator;
        this.transport = transport;
        this.memory = memory;
        this.liveness = liveness;
        this.peerLoadTable = peerLoadTable;
        this.functionProfiles = functionProfiles;
        shipped = DistributionSummary.builder("driftwood.continuation.shipped")
                .description("Continuations that another node took over")
                .baseUnit("bytes")
                .register(metrics);
    }

    public void deliverTo(AttemptExecutor host) {
        RpcHandler<RpcPayload<ShippedAttempt>, RpcPayload<Receipt>> receive = (parcel, _) -> {
            ShippedAttempt shipped = parcel.message();
            var receipt = Receipt.newBuilder()
                    .setTaken(!transport.isSwamped(transport.self()) && host.receive(shipped, parcel.attachment()))
                    .setQuote(peerLoadTable.quote());
            functionProfiles
                    .known(shipped.getRequest().getCode().getHash(), ExecutionLeg.unpack(shipped.getLeg()))
                    .ifPresent(
                            leg -> receipt.setExpectedReadBytes(leg.readBytes()).setExpectedCpuNanos(leg.cpuNanos()));
            return RpcPayload.of(receipt.build());
        };
        transport.serveParcels(SHIP, receive);
        transport.serveParcels(SHIP_BULKY, receive);
    }

    @Override
    public boolean ship(NodeId node, Attempt attempt, Continuation rest) {
        if (rest.estimatedBytes() > memory.capacityBytes() / BUDGET_OVER_LARGEST) {
            return false;
        }
        int size = rest.encodedBytes();
        Optional<Budget.Lease> lease = memory.tryTake(size);
        if (lease.isEmpty()) {
            return false;
        }
        ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(size, size);
        try {
            ByteBuffer encoded = buffer.nioBuffer(0, size);
            rest.encodeTo(MemorySegment.ofBuffer(encoded));
            Receipt receipt = send(node, new RpcPayload<>(attempt.pack(), encoded));
            learnFrom(node, receipt, attempt.journey());
            if (receipt.getTaken()) {
                shipped.record(size);
                locator.noteDeparture(attempt.request(), attempt.task().isPresent(), node);
                if (attempt.task().isEmpty()) {
                    sends.noteShipped(attempt.request(), node);
                }
            }
            return receipt.getTaken();
        } catch (CallFailed e) {
            log.debug("It could not go to {}: {}", node, e.getMessage());
            if (e.mayHaveRun()) {
                attempt.beforeCopying();
            }
            return false;
        } finally {
            buffer.release();
            lease.get().close();
        }
    }

    private Receipt send(NodeId node, RpcPayload<ShippedAttempt> parcel) throws CallFailed {
        int size = parcel.attachment().remaining();
        Deadline deadline = Deadline.after(PATIENCE.plusMillis(size / SLOWEST_BYTES_A_MILLISECOND));
        LinkThroughput link = liveness.linkTo(node);
        if (size < BULKY_BYTES) {
            long sentAt = System.nanoTime();
            Receipt receipt = transport.callParcel(node, SHIP, parcel, deadline).message();
            link.delivered(size, Duration.ofNanos(System.nanoTime() - sentAt));
            return receipt;
        }
        try (LinkThroughput.Transfer transfer = link.begin(size)) {
            Receipt receipt =
                    transport.callParcel(node, SHIP_BULKY, parcel, deadline).message();
            transfer.arrived();
            return receipt;
        }
    }

    /** A node that ships every such leg away would otherwise never learn what one costs. */
    private void learnFrom(NodeId node, Receipt receipt, AttemptTrace journey) {
        peerLoadTable.remember(
                node, receipt.getQuote(), Duration.ofNanos(receipt.getTaken() ? receipt.getExpectedCpuNanos() : 0));
        if (receipt.hasExpectedReadBytes()) {
            functionProfiles.learn(
                    journey.code(),
                    journey.leg(),
                    new LegForecast(receipt.getExpectedReadBytes(), receipt.getExpectedCpuNanos()));
        }
    }
}
