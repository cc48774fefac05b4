package dev.driftwood.invocation.host;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.invocation.placement.HotObjects;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.map.KeyHash;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Tells the {@link AdmissionController} which flow an invocation belongs to, what it is likely to cost, and when it
 * ends. A hot object is a flow of its own, whichever function reads it, and any other invocation belongs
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

        /** How much of its cores' time a turn gets. */
        default double cpuShare() {
            return 1;
        }

        /** Whether enough background work is waiting to take each core that falls idle. */
        default boolean isBackgroundBehind() {
            return false;
        }
    }

    /** About what the platform spends on a call, on all nodes. */
    private static final Duration PLATFORM_CPU = Duration.ofMillis(6);

    private static final int INVOCATIONS_REMEMBERED = 8;

    /** One call in hundreds may be a thousand times heavier, and must not get the others refused. */
    private static final int MOST_OVER_USUAL = 16;

    /** From the question whether background work may be sent until it is counted as sent. */
    private static final Duration TIME_TO_SEND = Duration.ofMillis(50);

    /** A retry's ending is told to its first gateway, so here it is taken to end after this long and twice its CPU time. */
    private static final Duration TIME_TO_RETRY = Duration.ofMillis(300);

    /** A job may ask far more of a function than its visitors do. */
    private record Kind(String code, boolean isBackground) {
        static Kind of(Request request) {
            return new Kind(request.getCode().getHash(), request.getIsBackground());
        }
    }

    private final AdmissionController controller;
    private final CoreQueues cores;
    private final BooleanSupplier hasMemory;
    private final HotObjects hotObjects;
    private final Counter shortOfWorkers;
    private final Counter shortOfMemory;
    private final Counter shortOfShare;
    private final Cache<Kind, Duration> usualCpus = Caffeine.newBuilder()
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
        var refusals = Counter.builder("driftwood.refusals")
                .description(
                        "Invocations that were shed, by what was short: this node's workers or memory, or their flow's share ")
                .withRegistry(metrics);
        shortOfWorkers = refusals.withTag("short_of", "workers");
        shortOfMemory = refusals.withTag("short_of", "memory");
        shortOfShare = refusals.withTag("short_of", "share");
    }

    /** Marks a send with its flow, which then goes wherever its attempts do. Call it once for each send. */
    public Request classify(Request send, boolean isShared) {
        Optional<String> hotObject = hotObjects.hotObjectOf(send.getArguments());
        if (hotObject.isEmpty() && !isShared) {
            return send;
        }
        String name =
                (isShared ? "shared " : "") + hotObject.orElse(send.getCode().getHash());
        Request classified = send.toBuilder().setFlow(name.hashCode()).build();
        if (!isShared) {
            controller.noteGateways(flowOf(classified), hotObjects.heat().gatewaysOf(KeyHash.of(name)));
        }
        return classified;
    }

    /**
     * If it is admitted, it counts as unfinished until {@link #learnFrom} or {@link #forget}.
     *
     * @param isShared whether it will take over another invocation's computing, and so read and compute nothing
     */
    public boolean admit(Request request, boolean isShared) {
        if (!hasRoom()) {
            return refuse(hasMemory.getAsBoolean() ? shortOfWorkers : shortOfMemory);
        }
        controller.noteWaitForCore(cores.waitFor(false));
        Duration cost = costOf(request, isShared);
        controller.noteShareOfCores(shareOfCoresFor(cost));
        return controller.admit(flowOf(request), cost, SendId.of(request)) || refuse(shortOfShare);
    }

    /** The platform's threads go before guests, so a turn's share says nothing of their part of a call. */
    private double shareOfCoresFor(Duration cost) {
        double ofPlatform = (double) PLATFORM_CPU.toNanos() / (double) cost.toNanos();
        return ofPlatform + (1 - ofPlatform) * cores.cpuShare();
    }

    /** See {@link AdmissionController#noteWaitsElsewhere}. */
    void noteWaitsElsewhere(Request admitted) {
        controller.noteWaitsElsewhere(SendId.of(admitted));
    }

    /** See {@link AdmissionController#noteBeginsToWait}. */
    public void noteBeginsToWait(Request admitted) {
        controller.noteBeginsToWait(SendId.of(admitted));
    }

    /** See {@link AdmissionController#confirm}. */
    boolean confirm(Request admitted, Consumer<Duration> pause) {
        return controller.confirm(SendId.of(admitted), pause) || refuse(shortOfShare);
    }

    /** Whether it is refused ahead of {@link #admit}. It takes no lock that is held for long. */
    boolean screensOut(Request request, boolean isShared) {
        return !(controller.mayAdmit(flowOf(request), costOf(request, isShared)) || refuse(shortOfShare));
    }

    /** Likewise counts a send that has passed {@link #admitBackground}. */
    void countBackground(Request request) {
        controller.count(AdmissionFlow.BACKGROUND, costOf(Kind.of(request)), SendId.of(request));
    }

    /** Whether so many of the flow's calls are unfinished that one more should show its cost before it is accepted. */
    public boolean isInBurst(AdmissionFlow flow) {
        return controller.unfinishedOf(flow) > CALLS_THAT_ALWAYS_FIT;
    }

    /** For a send that was admitted, and has left nothing running. */
    public void forget(Request request) {
        controller.release(SendId.of(request), false);
    }

    /** Another attempt at an accepted invocation. New work yields to it. */
    public boolean admitRetry(Duration cpu) {
        return hasRoom()
                && controller.admitFor(
                        AdmissionFlow.RETRIES, PLATFORM_CPU.plus(cpu), TIME_TO_RETRY.plus(cpu.multipliedBy(2)));
    }

    /** An invocation of the module with this hash that nobody waits for. */
    public boolean admitBackground(String code) {
        controller.noteWaitForCore(cores.waitFor(false));
        return hasRoom()
                && !cores.isBackgroundBehind()
                && controller.admitFor(AdmissionFlow.BACKGROUND, costOf(new Kind(code, true)), TIME_TO_SEND);
    }

    /** Whether this node can take an attempt that has been accepted already, by recovery or from another node. */
    public boolean hasRoom() {
        return !isLeaving && cores.waitFor(false).compareTo(FULL_QUEUE) < 0 && hasMemory.getAsBoolean();
    }

    /** From now on there is no room. Attempts that are here carry on. */
    public void leave() {
        isLeaving = true;
    }

    public void learnFrom(Entry ended) {
        controller.release(SendId.of(ended.getRequest()), true);
        Duration cpu = Duration.ofNanos(1000 * ended.getEnding().getCpuMicros());
        usualCpus.asMap().merge(Kind.of(ended.getRequest()), cpu, InvocationAdmission::usualAfter);
    }

    private static Duration usualAfter(Duration usual, Duration last) {
        Duration heeded = Collections.min(List.of(last, PLATFORM_CPU.plus(usual).multipliedBy(MOST_OVER_USUAL)));
        return usual.plus(heeded.minus(usual).dividedBy(INVOCATIONS_REMEMBERED));
    }

    /** What recent invocations of the module with this hash computed, or zero if this node has seen none end. */
    public Duration usualCpu(String code) {
        return Optional.ofNullable(usualCpus.getIfPresent(new Kind(code, false)))
                .orElseGet(() -> usualCpu(new Kind(code, true)));
    }

    private Duration usualCpu(Kind kind) {
        return Objects.requireNonNullElse(usualCpus.getIfPresent(kind), Duration.ZERO);
    }

    Duration schedulingDelay() {
        return controller.schedulingDelay();
    }

    static AdmissionFlow flowOf(Request request) {
        if (request.getIsBackground()) {
            return AdmissionFlow.BACKGROUND;
        }
        return request.getFlow() == 0
                ? new AdmissionFlow(request.getCode().getHash(), AdmissionFlow.Kind.FUNCTION)
                : new AdmissionFlow(Integer.toHexString(request.getFlow()), AdmissionFlow.Kind.HOT_OBJECT);
    }

    private Duration costOf(Kind kind) {
        return PLATFORM_CPU.plus(usualCpu(kind));
    }

    private Duration costOf(Request request, boolean isShared) {
        return isShared ? PLATFORM_CPU : costOf(Kind.of(request));
    }

    private static boolean refuse(Counter cause) {
        cause.increment();
        return false;
    }
}
