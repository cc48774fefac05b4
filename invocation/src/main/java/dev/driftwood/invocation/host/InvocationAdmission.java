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

    private static final int MAX_FUNCTIONS = 10_000;

    /** How long a new turn would wait for one of this node's own cores. */
    public interface CoreQueues {
        Duration waitFor(boolean isShort);
    }

    /** What the last few invocations of a function did. */
    private record UsualCost(double writes, double cpuMicros) {
        static final UsualCost UNKNOWN = new UsualCost(0, 0);
        private static final int INVOCATIONS_REMEMBERED = 8;

        UsualCost after(UsualCost last) {
            return new UsualCost(
                    writes + (last.writes - writes) / INVOCATIONS_REMEMBERED,
                    cpuMicros + (last.cpuMicros - cpuMicros) / INVOCATIONS_REMEMBERED);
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
    private final BacklogLimiter backlogs;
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
            BacklogLimiter backlogs,
            CoreQueues cores,
            BooleanSupplier hasMemory,
            HotObjects hotObjects,
            MeterRegistry metrics) {
        this.controller = controller;
        this.backlogs = backlogs;
        this.cores = cores;
        this.hasMemory = hasMemory;
        this.hotObjects = hotObjects;
        refusals = Counter.builder("driftwood.refusals")
                .description(
                        "Invocations that were shed, by what was short: this node's workers or memory, or their flow's share or backlog")
                .withRegistry(metrics);
        List.of("workers", "memory", "share", "backlog").forEach(cause -> refusals.withTag("short_of", cause));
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
        AdmissionFlow flow = isShared ? AdmissionFlow.ofInvocations("shared " + code) : flowOf(request);
        if (!backlogs.tryAdd(flow, SendId.of(request), usual.ofFunction())) {
            return CompletableFuture.completedFuture(refuse("backlog"));
        }
        boolean isShort = new LegForecast(0, usual.ofFunction().toNanos()).isShort();
        // A surge of cheap calls never waits for a long turn, but it slows those that run. So it yields when they
        // queue.
        boolean isCheapSurge = isShared || (isShort && !flow.name().equals(code));
        Duration wait = cores.waitFor(true);
        controller.observeStart(flow, isCheapSurge ? wait.plus(cores.waitFor(false)) : wait);
        return controller
                .admit(flow, isShared ? usual.ofPlatform() : usual.total())
                .thenApply(isAdmitted -> {
                    if (isAdmitted) {
                        return Optional.of(flow);
                    }
                    forget(request);
                    return refuse("share");
                });
    }

    /** Whether so many of the flow's calls are unfinished that one more should show its cost before it is accepted. */
    public boolean isInBurst(AdmissionFlow flow) {
        return backlogs.isInBurst(flow);
    }

    /** For a send that was admitted, and has left nothing running. */
    public void forget(Request request) {
        backlogs.remove(SendId.of(request), false);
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
        backlogs.remove(SendId.of(ended.getRequest()), true);
        var last =
                new UsualCost(ended.getWritesCount(), (double) ended.getEnding().getCpuMicros());
        usualCosts.asMap().merge(ended.getRequest().getCode().getHash(), last, UsualCost::after);
    }

    /** What recent invocations of the module with this hash computed, or zero if this node has seen none end. */
    public Duration usualCpu(String code) {
        return usualCostOf(code).ofFunction();
    }

    Duration schedulingDelay() {
        return controller.schedulingDelay();
    }

    private AdmissionFlow flowOf(Request request) {
        String code = request.getCode().getHash();
        return AdmissionFlow.ofInvocations(
                hotObjects.hotObjectOf(request.getArguments()).orElse(code));
    }

    private UsualCost usualCostOf(String code) {
        return Objects.requireNonNullElse(usualCosts.getIfPresent(code), UsualCost.UNKNOWN);
    }

    private Optional<AdmissionFlow> refuse(String shortOf) {
        refusals.withTag("short_of", shortOf).increment();
        return Optional.empty();
    }
}
