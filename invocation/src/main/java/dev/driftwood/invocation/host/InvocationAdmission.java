package dev.driftwood.invocation.host;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.invocation.placement.HotObjects;
import dev.driftwood.invocation.placement.LegForecast;
import dev.driftwood.invocation.placement.QueueObserver;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Tells the {@link AdmissionController} which flow an invocation belongs to, what it is likely to cost, and what queues
 * such invocations meet. A hot object is a flow of its own, whichever function reads it, and any other invocation belongs
 * to the flow of its function. Thread-safe.
 */
public final class InvocationAdmission {
    /** With this much computing ahead of it, a node takes nothing more from anyone. */
    private static final Duration FULL_QUEUE = Duration.ofSeconds(5);

    /** One core has the time for so many, even if each uses all the CPU time that a function may. */
    private static final int CALLS_THAT_ALWAYS_FIT = 2;

    private static final int MAX_FUNCTIONS = 10_000;

    /** How long a new turn would wait for one of this node's own cores. */
    public interface CoreQueues {
        Duration waitFor(boolean isShort);
    }

    /** What the last few invocations of a function did. */
    private record UsualCost(double writes, double cpuMicros) {
        static final UsualCost UNKNOWN = new UsualCost(0, 0);
        private static final int INVOCATIONS_REMEMBERED = 8;

        /** One call in hundreds may be a thousand times heavier, and must not get the others refused. */
        private static final int MOST_OVER_USUAL = 16;

        /** A larger commit waits for a turn of its own, when its cost is known exactly. */
        private static final int MOST_PRICED_WRITES = 4;

        static UsualCost of(Entry ended) {
            return new UsualCost(Math.min(ended.getWritesCount(), MOST_PRICED_WRITES), (double)
                    ended.getEnding().getCpuMicros());
        }

        UsualCost after(UsualCost last) {
            double heededMicros = Math.min(last.cpuMicros, MOST_OVER_USUAL * (double) total().toNanos() / 1000);
            return new UsualCost(
                    writes + (last.writes - writes) / INVOCATIONS_REMEMBERED,
                    cpuMicros + (heededMicros - cpuMicros) / INVOCATIONS_REMEMBERED);
        }

        Duration ofFunction() {
            return Duration.ofNanos((long) (cpuMicros * 1000));
        }

        /** Its acceptance and its outcome are commits too. */
        Duration ofPlatform() {
            return AdmissionController.COMMIT_COST.multipliedBy(2 + Math.round(writes));
        }

        Duration total() {
            return ofPlatform().plus(ofFunction());
        }
    }

    private final AdmissionController controller;

    private final CoreQueues cores;
    private final BooleanSupplier hasMemory;
    private final HotObjects hotObjects;
    private final Meter.MeterProvider<Counter> refusals;
    private final Cache<String, UsualCost> usualCosts = Caffeine.newBuilder()
            .maximumSize(MAX_FUNCTIONS)
            .executor(Runnable::run)
            .build();
    private volatile boolean isLeaving;

    public InvocationAdmission(
            AdmissionController controller,
            CoreQueues cores,
            BooleanSupplier hasMemory,
            HotObjects hotObjects,
            MeterRegistry metrics) {
        this.controller = controller;

        this.cores = cores;
        this.hasMemory = hasMemory;
        this.hotObjects = hotObjects;
        refusals = Counter.builder("driftwood.refusals")
                .description(
                        "Invocations that were shed, by what was short: this node's workers or memory, or their flow's share ")
                .withRegistry(metrics);
        List.of("workers", "memory", "share").forEach(cause -> refusals.withTag("short_of", cause));
    }

    /** Marks a send with its flow, which then goes wherever its attempts do. Call it once for each send. */
    public Request classify(Request send, boolean isShared) {
        Optional<String> hotObject = hotObjects.hotObjectOf(send.getArguments());
        if (hotObject.isEmpty() && !isShared) {
            return send;
        }
        String name =
                (isShared ? "shared " : "") + hotObject.orElse(send.getCode().getHash());
        return send.toBuilder().setFlow(name.hashCode()).build();
    }

    /**
     * The flow that it was admitted in, or nothing if it is refused. The verdict may have to wait for the flow's turn.
     * It then counts as unfinished until {@link #learnFrom} or {@link #forget}.
     *
     * @param isShared whether it will take over another invocation's computing, and so read and compute nothing
     */
    public CompletableFuture<Optional<AdmissionFlow>> admit(Request request, boolean isShared) {
        if (!hasRoom()) {
            return CompletableFuture.completedFuture(refuse(hasMemory.getAsBoolean() ? "workers" : "memory"));
        }
        String code = request.getCode().getHash();
        UsualCost usual = usualCostOf(code);
        AdmissionFlow flow = flowOf(request);

        boolean isShort = new LegForecast(0, usual.ofFunction().toNanos()).isShort();
        // A surge of cheap calls never waits for a long turn, but it slows those that run. So it yields when they
        // queue.
        boolean isCheapSurge = isShared || (isShort && !flow.name().equals(code));
        Duration wait = cores.waitFor(true);
        controller.observeStart(flow, isCheapSurge ? wait.plus(cores.waitFor(false)) : wait);
        return controller
                .admit(flow, isShared ? usual.ofPlatform() : usual.total(), SendId.of(request))
                .thenApply(isAdmitted -> isAdmitted ? Optional.of(flow) : refuse("share"));
    }

    /** Whether so many of the flow's calls are unfinished that one more should show its cost before it is accepted. */
    public boolean isInBurst(AdmissionFlow flow) {
        return controller.backlogOf(flow) > CALLS_THAT_ALWAYS_FIT;
    }

    /** For a send that was admitted, and has left nothing running. */
    public void forget(Request request) {
        controller.release(flowOf(request), SendId.of(request), false);
    }

    /** Another attempt at an accepted invocation. Its flow outweighs any of new work, but cannot shut those out. */
    public boolean admitRetry(Duration cpu) {
        return hasRoom()
                && controller.tryAdmit(
                        AdmissionFlow.RETRIES, UsualCost.UNKNOWN.ofPlatform().plus(cpu));
    }

    /** An invocation of the module with this hash that nobody waits for. */
    public boolean admitBackground(String code) {
        return hasRoom()
                && controller.tryAdmit(
                        AdmissionFlow.BACKGROUND, usualCostOf(code).total());
    }

    /** Whether a waiting client's node may ask home for the outcome. This may wait for the flow's turn. */
    boolean admitQuestion() {
        return controller
                .admit(AdmissionFlow.OUTCOME_QUERIES, AdmissionController.LOOK_UP_COST)
                .join();
    }

    /** Whether this node can take an attempt that has been accepted already, by recovery or from another node. */
    public boolean hasRoom() {
        return !isLeaving && cores.waitFor(false).compareTo(FULL_QUEUE) < 0 && hasMemory.getAsBoolean();
    }

    /** From now on there is no room. Attempts that are here carry on. */
    public void leave() {
        isLeaving = true;
    }

    /** For an attempt on this node, wherever it was admitted. */
    public QueueObserver observerOf(Request request) {
        AdmissionFlow flow = flowOf(request);
        return (delay, leg) -> controller.observe(flow, delay, leg.isShort(), Duration.ofNanos(leg.cpuNanos()));
    }

    public void observeCommit(AdmissionFlow flow, Duration latency) {
        controller.observeCommit(flow, latency);
    }

    public void learnFrom(Entry ended) {
        controller.release(flowOf(ended.getRequest()), SendId.of(ended.getRequest()), true);

        usualCosts.asMap().merge(ended.getRequest().getCode().getHash(), UsualCost.of(ended), UsualCost::after);
    }

    /** What recent invocations of the module with this hash computed, or zero if this node has seen none end. */
    public Duration usualCpu(String code) {
        return usualCostOf(code).ofFunction();
    }

    Duration schedulingDelay() {
        return controller.schedulingDelay();
    }

    static AdmissionFlow flowOf(Request request) {
        if (request.getIsBackground()) {
            return AdmissionFlow.BACKGROUND;
        }
        return AdmissionFlow.ofInvocations(
                request.getFlow() == 0 ? request.getCode().getHash() : Integer.toHexString(request.getFlow()));
    }

    private UsualCost usualCostOf(String code) {
        return Objects.requireNonNullElse(usualCosts.getIfPresent(code), UsualCost.UNKNOWN);
    }

    private Optional<AdmissionFlow> refuse(String shortOf) {
        refusals.withTag("short_of", shortOf).increment();
        return Optional.empty();
    }
}
