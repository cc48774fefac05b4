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
 * anything being overloaded. Each flow has a {@link FlowTokenBucket} of its own, since flows meet different queues: one for
 * a hot object meets only those of the object's holders. {@link FlowRateController} says why that is fair, and why it settles.
 */
public final class AdmissionController {
    /** About what the platform spends on a look-up, on all nodes. */
    public static final Duration LOOK_UP_COST = Duration.ofNanos(500_000);

    /** The same for a commit. */
    public static final Duration COMMIT_COST = Duration.ofMillis(1);

    public static final Duration TICK = Duration.ofMillis(5);

    private static final int MAX_FLOWS = 4096;

    private final int cores;
    private final Supplier<Duration> schedulingDelay;
    private final LongSupplier nanoTime;
    private final Executor nextTick;
    private final QueueDelayForecast ofAllFunctions;
    private final SequencedMap<AdmissionFlow, FlowTokenBucket> byRecentUse = new LinkedHashMap<>();
    private final Set<FlowTokenBucket> limited = new LinkedHashSet<>();
    private int sheddingFlows;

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
    }

    /**
     * Whether the request may go ahead. The verdict comes at once, or within a second.
     *
     * @param cpu about what it will cost the cluster
     */
    public synchronized CompletableFuture<Boolean> admit(AdmissionFlow flow, Duration cpu) {
        FlowTokenBucket limiter = advanced(limiterOf(flow));
        CompletableFuture<Boolean> verdict = limiter.join(costOf(cpu));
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
        sheddingFlows =
                (int) limited.stream().filter(FlowTokenBucket::isShedding).count();
        if (!limited.isEmpty()) {
            nextTick.execute(this::tick);
        }
    }

    private FlowTokenBucket advanced(FlowTokenBucket limiter) {
        limiter.advance(nanoTime.getAsLong(), (double) schedulingDelay.get().toNanos(), sheddingFlows);
        return limiter;
    }

    private FlowTokenBucket limiterOf(AdmissionFlow flow) {
        FlowTokenBucket known = byRecentUse.get(flow);
        FlowTokenBucket limiter =
                known != null ? known : new FlowTokenBucket(flow, ofAllFunctions, cores, nanoTime.getAsLong());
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
