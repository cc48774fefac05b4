package dev.driftwood.base.load;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The one way into a node for clients' work. It lets each {@link AdmissionFlow} in no faster than the cluster gets through it, so
 * that the excess waits or is refused here, where it costs little and is in nobody else's way. Thread-safe.
 *
 * <p>It goes by queueing delay and not by the latency of requests, because an election or a dead peer makes requests slow without
 * anything being overloaded. Each flow has a {@link FlowLimiter} of its own, since flows meet different queues: one for
 * a hot object meets only those of the object's holders. {@link FlowRateController} says why that is fair, and why it settles.
 */
public final class AdmissionController {
    /** About what the platform spends on a look-up, on all nodes. */
    public static final Duration LOOK_UP_COST = Duration.ofNanos(500_000);

    /** The same for a commit. */
    public static final Duration COMMIT_COST = Duration.ofMillis(1);

    public static final Duration TICK = Duration.ofMillis(5);

    private static final int MAX_FLOWS = 4096;

    /** Each function and each hot object is a flow, so a bound for each flow is none for the node. */
    private static final int MOST_CALLS_WHILE_OVERWHELMED = 4;

    private final int cores;
    private final Supplier<Duration> schedulingDelay;
    private final LongSupplier nanoTime;
    private final Executor nextTick;
    private final QueueDelayForecast ofAllFunctions;
    private final NodeCongestion congestion;
    private final SequencedMap<AdmissionFlow, FlowLimiter> byRecentUse = new LinkedHashMap<>();
    private final Set<FlowLimiter> limited = new LinkedHashSet<>();
    private FlowLimiter.Rivals rivals = FlowLimiter.Rivals.NONE;

    /** @param schedulingDelay how long messages wait for a thread, here or at the peers that this node calls */
    public AdmissionController(int cores, Supplier<Duration> schedulingDelay, LongSupplier nanoTime) {
        this(
                cores,
                schedulingDelay,
                nanoTime,
                CompletableFuture.delayedExecutor(TICK.toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread));
    }

    /** @param nextTick runs a task after {@link #TICK} */
    public AdmissionController(
            int cores, Supplier<Duration> schedulingDelay, LongSupplier nanoTime, Executor nextTick) {
        this.cores = cores;
        this.schedulingDelay = schedulingDelay;
        this.nanoTime = nanoTime;
        this.nextTick = nextTick;
        ofAllFunctions = new QueueDelayForecast(nanoTime.getAsLong());
        congestion = new NodeCongestion(nanoTime.getAsLong());
    }

    /**
     * Whether the request may go ahead. The verdict comes at once, or within a second.
     *
     * @param cpu about what it will cost the cluster
     */
    public synchronized CompletableFuture<Boolean> admit(AdmissionFlow flow, Duration cpu) {
        FlowLimiter limiter = advanced(limiterOf(flow));
        limiter.asked(costOf(cpu));
        return watch(limiter, limiter.join(costOf(cpu)));
    }

    /** The same for an invocation, which counts in its flow's backlog until it is refused or {@linkplain #release released}. */
    public synchronized CompletableFuture<Boolean> admit(AdmissionFlow flow, Duration cpu, Object call) {
        FlowLimiter limiter = advanced(limiterOf(flow));
        limiter.asked(costOf(cpu));
        congestion.sample(nanoTime.getAsLong(), schedulingDelay.get());
        if (isFullWhileOverwhelmed() || !limiter.tryAddToBacklog(call, cpu, congestion)) {
            return watch(limiter, CompletableFuture.completedFuture(false));
        }
        return watch(limiter, limiter.join(costOf(cpu))).whenComplete((isAdmitted, _) -> {
            if (!isAdmitted) {
                limiter.backlog().remove(call, false);
            }
        });
    }

    private boolean isFullWhileOverwhelmed() {
        return congestion.isOverwhelmed()
                && byRecentUse.values().stream()
                                .mapToInt(limiter -> limiter.backlog().sizeAt(nanoTime.getAsLong()))
                                .sum()
                        >= MOST_CALLS_WHILE_OVERWHELMED;
    }

    /** @param hasEnded false for a send that has left nothing running */
    public synchronized void release(AdmissionFlow flow, Object call, boolean hasEnded) {
        advanced(limiterOf(flow)).backlog().remove(call, hasEnded);
    }

    public synchronized int backlogOf(AdmissionFlow flow) {
        return limiterOf(flow).backlog().size();
    }

    /** For a node that has just started. Each flow then has a few calls under way, and more only as those end quickly. */
    public synchronized void beginSlowStart() {
        congestion.startedAt(nanoTime.getAsLong());
    }

    private CompletableFuture<Boolean> watch(FlowLimiter limiter, CompletableFuture<Boolean> verdict) {
        if (limiter.isLimited() && limited.add(limiter) && limited.size() == 1) {
            nextTick.execute(this::tick);
        }
        return verdict;
    }

    /** Like {@link #admit}, for a caller that will ask again rather than wait. */
    public synchronized boolean tryAdmit(AdmissionFlow flow, Duration cpu) {
        return advanced(limiterOf(flow)).tryAdmit(costOf(cpu));
    }

    /** Notes that some of a flow's work, which will take {@code cpu}, has joined a queue for a core, a disk or a link. */
    public synchronized void observe(AdmissionFlow flow, Duration delay, boolean isShort, Duration cpu) {
        advanced(limiterOf(flow)).queued(delay, isShort, costOf(cpu));
    }

    /** Notes how long one of a flow's functions would wait to start on this node. */
    public synchronized void observeStart(AdmissionFlow flow, Duration delay) {
        advanced(limiterOf(flow)).arrived(delay);
    }

    /** Notes how long one of a flow's commits took. */
    public synchronized void observeCommit(AdmissionFlow flow, Duration latency) {
        advanced(limiterOf(flow)).committed(latency);
    }

    public Duration schedulingDelay() {
        return schedulingDelay.get();
    }

    /** Exactly one tick is pending while {@link #limited} has a member, because only a tick removes any. */
    private synchronized void tick() {
        limited.removeIf(limiter -> !advanced(limiter).isLimited());
        rivals = new FlowLimiter.Rivals(
                limited.size(),
                (int) limited.stream().filter(FlowLimiter::isShedding).count(),
                limited.stream().mapToDouble(FlowLimiter::demand).max().orElse(0));
        if (!limited.isEmpty()) {
            nextTick.execute(this::tick);
        }
    }

    private FlowLimiter advanced(FlowLimiter limiter) {
        limiter.advance(nanoTime.getAsLong(), (double) schedulingDelay.get().toNanos(), rivals);
        return limiter;
    }

    private FlowLimiter limiterOf(AdmissionFlow flow) {
        FlowLimiter known = byRecentUse.get(flow);
        FlowLimiter limiter =
                known != null ? known : new FlowLimiter(flow, ofAllFunctions, cores, nanoTime.getAsLong());
        byRecentUse.putLast(flow, limiter);
        if (byRecentUse.size() > MAX_FLOWS) {
            byRecentUse.pollFirstEntry();
        }
        return limiter;
    }

    private double costOf(Duration cpu) {
        return (double) cpu.toNanos() / cores;
    }
}
