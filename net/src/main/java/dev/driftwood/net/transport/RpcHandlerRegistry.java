package dev.driftwood.net.transport;

import com.google.protobuf.MessageLite;
import com.sun.management.OperatingSystemMXBean;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.wire.Condition;
import dev.driftwood.net.transport.wire.Head;
import dev.driftwood.net.transport.wire.ReplicaReport;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The handlers that this node offers, the threads that they run on, and the budgets that bound both. */
final class RpcHandlerRegistry implements AutoCloseable {

    /** Charged for each call on top of its bytes, for its thread's stack. */
    private static final int CALL_OVERHEAD_BYTES = 4096;

    private static final int UNCHARGED_REPLY_BYTES = 16 << 10;

    private static final Duration CLOSING_WAIT = Duration.ofSeconds(1);

    private final Map<String, RpcService<?, ?>> services = new ConcurrentHashMap<>();
    private final Map<TrafficClass, Budget> budgets = new EnumMap<>(TrafficClass.class);
    private final Map<String, DistributionSummary> arrivals = new ConcurrentHashMap<>();
    private final Budget largeReplies;
    private final PeerTable table;
    private final MeterRegistry metrics;
    private final SchedulingDelayMonitor lag;
    private final SlowDiskDetector ownDisk = new SlowDiskDetector(System::nanoTime);
    private final ExecutorService threads =
            Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("call").factory());
    private final InboundRpcQueue inboundRpcQueue = new InboundRpcQueue(threads, System::nanoTime);
    private volatile Supplier<Optional<Duration>> backlog = Optional::empty;
    private volatile BiPredicate<Handshake.Party, Rpc<?, ?>> isRefused = (_, _) -> false;
    private volatile Supplier<DiskLoad> diskLoad = () -> DiskLoad.IDLE;
    private volatile BooleanSupplier isReturning = () -> false;
    private volatile Optional<ReplicaReport> replicas = Optional.empty();

    RpcHandlerRegistry(long inboundBytes, Consumer<NodeId> sendHeartbeat, MeterRegistry metrics) {
        this.metrics = metrics;
        table = new PeerTable(MonotonicClock.SYSTEM, sendHeartbeat);
        lag = new SchedulingDelayMonitor(
                System::nanoTime,
                table::lagOfPeersNanos,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime,
                CpuStarvationDetector::spinInBackground);
        Gauge.builder("driftwood.lag", () -> (double) lag.recent().toNanos() / 1e9)
                .description("How long messages wait for a thread, here or at the peers that this node calls")
                .baseUnit("seconds")
                .register(metrics);
        for (TrafficClass lane : TrafficClass.values()) {
            var budget = new Budget(lane.name().toLowerCase(Locale.ROOT), lane.shareOf(inboundBytes));
            budgets.put(lane, budget);
            Gauge.builder("driftwood.transport.inbound", budget, Budget::usedBytes)
                    .description("Requests from peers that are arriving or being answered")
                    .baseUnit("bytes")
                    .tag("lane", budget.name())
                    .register(metrics);
        }
        Budget control = Objects.requireNonNull(budgets.get(TrafficClass.CONTROL));
        largeReplies = control.part("large replies", control.capacityBytes() / 2);
    }

    void add(RpcService<?, ?> service) {
        if (services.putIfAbsent(service.rpc().name(), service) != null) {
            throw new IllegalStateException(service.rpc().name() + " is served twice");
        }
    }

    void refuseCallsFrom(BiPredicate<Handshake.Party, Rpc<?, ?>> isRefused) {
        this.isRefused = isRefused;
    }

    void checkIsWelcome(Handshake.Party caller, Rpc<?, ?> rpc) throws CallFailed.Refused {
        if (isRefused.test(caller, rpc)) {
            throw new CallFailed.Refused(caller.node() + " is banned from this cluster");
        }
    }

    RpcService<?, ?> named(String rpc) throws CallFailed.Refused {
        RpcService<?, ?> service = services.get(rpc);
        if (service == null || threads.isShutdown()) {
            throw new CallFailed.Refused("this node does not serve " + rpc + " now");
        }
        return service;
    }

    Budget.Lease admit(Rpc<?, ?> rpc, long bytes) throws CallFailed.Refused {
        arrivals.computeIfAbsent(rpc.name(), this::newSummary).record((double) bytes);
        if ((rpc.lane() == TrafficClass.BULK || rpc.lane() == TrafficClass.CONTINUATION) && lag.isStarved()) {
            throw CallFailed.Refused.busy("it is starved of CPU, and takes no files or continuations");
        }
        Budget budget = Objects.requireNonNull(budgets.get(rpc.lane()));
        return budget.tryTake(bytes + CALL_OVERHEAD_BYTES)
                .orElseThrow(() ->
                        CallFailed.Refused.busy("no room for " + bytes + " bytes in the " + budget.name() + " lane"));
    }

    /**
     * A small query can have a large reply, which waits for the caller to read it. It never waits, since the reply exists already.
     */
    Optional<Budget.Lease> admitReply(Rpc<?, ?> rpc, MessageLite reply) throws CallFailed.Refused {
        if (!isCharged(rpc, reply)) {
            return Optional.empty();
        }
        // The message, and its encoding.
        long bytes = Math.min(2L * reply.getSerializedSize(), largeReplies.capacityBytes() / 2);
        return Optional.of(
                largeReplies.tryTake(bytes).orElseThrow(() -> CallFailed.Refused.busy("no room for the reply")));
    }

    boolean isCharged(Rpc<?, ?> rpc, MessageLite reply) {
        return rpc.isQuery() && reply.getSerializedSize() > UNCHARGED_REPLY_BYTES;
    }

    private DistributionSummary newSummary(String rpc) {
        return DistributionSummary.builder("driftwood.transport.requests")
                .description("Requests from peers, whether or not there was room for them")
                .baseUnit("bytes")
                .tag("rpc", rpc)
                .register(metrics);
    }

    void mention(Supplier<Optional<Duration>> source) {
        backlog = source;
    }

    void mentionDiskLoad(Supplier<DiskLoad> source) {
        diskLoad = source;
    }

    DiskLoad diskLoad() {
        return diskLoad.get();
    }

    SlowDiskDetector ownDisk() {
        return ownDisk;
    }

    PeerTable table() {
        return table;
    }

    private Condition condition() {
        if (lag.isStarved()) {
            return Condition.STARVED;
        } else if (isReturning()) {
            return Condition.RETURNING;
        }
        return lag.isSwamped() || table.wasCutOff() || isSlowMachine() ? Condition.AVOID : Condition.WELL;
    }

    /** A node with a slow disk computes as well as any. */
    boolean isSlowMachine() {
        return table.slowness().isVerySlow() && !ownDisk.hasBeenSlow();
    }

    void returningWhile(BooleanSupplier condition) {
        isReturning = condition;
    }

    boolean isReturning() {
        return isReturning.getAsBoolean();
    }

    void mention(ReplicaReport report) {
        replicas = Optional.of(report);
    }

    /** What this node says of itself in every reply. */
    Head.Builder report() {
        DiskLoad disk = diskLoad();
        Head.Builder head = Head.newBuilder()
                .setDiskBacklogMicros(disk.backlog().toNanos() / 1000)
                .setDiskNanosPerByte((float) disk.nanosPerByte())
                .setCondition(condition())
                .setSlowSyncMillis(
                        ownDisk.isSlow() ? Math.clamp(ownDisk.syncTime().toMillis(), 1, Integer.MAX_VALUE) : 0)
                .setConfirmationMicros(table.slowness().confirmations().typicalMicros())
                .setIsSlow(table.slowness().isSlow())
                .setLagNanos(lag.ownNanos());
        backlog.get().ifPresent(length -> head.setBacklogMicros(length.toNanos() / 1000));
        replicas.ifPresent(head::setReplicas);
        return head;
    }

    SchedulingDelayMonitor lag() {
        return lag;
    }

    /** Runs {@code answer} on a thread of its own, unless this node is swamped and has to {@code refuse}. */
    void run(Rpc<?, ?> rpc, Runnable answer, Runnable refuse) {
        if (rpc.lane() != TrafficClass.CONSENSUS && lag.isSwamped()) {
            inboundRpcQueue.join(rpc.name(), answer, refuse);
        } else {
            threads.execute(answer);
        }
    }

    /** Answers this node's own call on the caller's thread. Attachments are copied, so ownership is as over a socket. */
    @SuppressWarnings("unchecked") // An rpc's name stands for its types.
    <Q extends MessageLite, R extends MessageLite> RpcPayload<R> answerOwn(
            Rpc<Q, R> rpc, RpcPayload<Q> request, Handshake.Party self, Deadline deadline) throws CallFailed {
        var service = (RpcService<Q, R>) named(rpc.name());
        RpcPayload<R> reply = service.answer(copyOf(request), new RpcCaller(self.node(), self.address(), deadline));
        try {
            return copyOf(reply);
        } finally {
            reply.whenSent().run();
        }
    }

    /** Gives running handlers a moment. They are not interrupted, since that would close the files that they share. */
    @Override
    public void close() {
        threads.shutdown();
        try {
            var _ = threads.awaitTermination(CLOSING_WAIT.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static <M> RpcPayload<M> copyOf(RpcPayload<M> parcel) {
        var copy = ByteBuffer.allocate(parcel.attachment().remaining());
        return new RpcPayload<>(
                parcel.message(), copy.put(parcel.attachment().slice()).flip());
    }
}
