package dev.driftwood.invocation.host;

import dev.driftwood.base.DecayingMean;
import dev.driftwood.base.load.AdmissionFlow;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Bounds the invocations that this gateway has let in and that have not ended, while the cluster is short of CPU. Thread-safe.
 *
 * <p>A token bucket needs to know what a call costs, and a cold or crowded node can be tens of times slower than that. This
 * needs no estimate. By Little's law, a flow whose backlog is no more than what it has finished in the last two seconds
 * finishes new calls in about that time.
 *
 * <p>Invocations also pile up at a dead shard or a stalled disk, where they harm nobody. So the bound is lifted steeply as
 * the wait for a thread falls. Nor does it apply to a burst, which drains by itself: it applies on a node that has just
 * started, and to a flow that has an overdue invocation, and then for as long as it keeps refusing.
 *
 * <p>A cold node that lags far can finish only a few calls a second, of all flows together, and its forecasts do not show that.
 * So it has only a few unfinished in all.
 */
public final class BacklogLimiter {
    /** A flow may have as much unfinished as it gets through in this time, plus twice its usual CPU time. */
    private static final Duration DRAIN_TIME = Duration.ofSeconds(2);

    /** A flow that has finished nothing lately may have this many unfinished. */
    private static final int LEAST_BACKLOG = 4;

    /** One core has the time for so many, even if each uses all the CPU time that a function may. */
    private static final int CALLS_THAT_ALWAYS_FIT = 2;

    private static final Duration CONGESTED_LAG = Duration.ofMillis(10);
    private static final int STEEPNESS = 4;

    /** A commit waits about six times, and a call makes several. */
    private static final Duration FAR_LAG = Duration.ofMillis(100);

    /** The wait for a thread flickers. A flood would get in through each dip, and a burst would make its own peak. */
    private static final Duration LAG_HALF_LIFE = Duration.ofSeconds(1);

    /** The news of an ending can be lost. */
    private static final Duration LONGEST_COUNTED = Duration.ofSeconds(10);

    private final Supplier<Duration> lag;
    private final BooleanSupplier isCold;
    private final LongSupplier nanoTime;
    private final DecayingMean meanLagNanos;
    private final Map<SendId, Backlog> backlogsBySend = new HashMap<>();
    private final SequencedMap<AdmissionFlow, Backlog> byRecentUse = new LinkedHashMap<>();
    private long sampledAt;

    /** One flow's unfinished sends. */
    private final class Backlog {
        final SequencedMap<SendId, Long> admittedAt = new LinkedHashMap<>();
        long usedAt = nanoTime.getAsLong();
        long refusedAt = usedAt - DRAIN_TIME.toNanos();

        /** Each ending counts for less as it ages, with a mean life of {@link #DRAIN_TIME}. */
        double recentEndings;

        void advance(long now) {
            recentEndings *= Math.exp((double) (usedAt - now) / (double) DRAIN_TIME.toNanos());
            usedAt = now;
            while (hasOneOlderThan(LONGEST_COUNTED)) {
                backlogsBySend.remove(admittedAt.pollFirstEntry().getKey());
            }
        }

        boolean hasOneOlderThan(Duration age) {
            return !admittedAt.isEmpty() && usedAt - admittedAt.firstEntry().getValue() >= age.toNanos();
        }
    }

    /** @param lag how long messages wait for a thread, here or at the peers that this node calls */
    public BacklogLimiter(Supplier<Duration> lag, BooleanSupplier isCold, LongSupplier nanoTime) {
        this.lag = lag;
        this.isCold = isCold;
        this.nanoTime = nanoTime;
        meanLagNanos = new DecayingMean(LAG_HALF_LIFE, 1, nanoTime.getAsLong());
        sampledAt = nanoTime.getAsLong() - LAG_HALF_LIFE.toNanos();
    }

    /** Whether the flow has more unfinished than would surely end in time, whatever they turn out to cost. */
    synchronized boolean isInBurst(AdmissionFlow flow) {
        return backlogOf(flow, nanoTime.getAsLong()).admittedAt.size() > CALLS_THAT_ALWAYS_FIT;
    }

    /** If this returns true, the send is counted until {@link #remove}. */
    synchronized boolean tryAdd(AdmissionFlow flow, SendId send, Duration usualCpu) {
        long now = nanoTime.getAsLong();
        Backlog backlog = backlogOf(flow, now);
        Duration drainTime = DRAIN_TIME.plus(usualCpu.multipliedBy(2));
        double drainable = backlog.recentEndings * (double) drainTime.toNanos() / (double) DRAIN_TIME.toNanos();
        boolean isFull = backlog.admittedAt.size() * congestion(now) >= LEAST_BACKLOG + drainable;
        boolean isBounded = isCold.getAsBoolean()
                || backlog.hasOneOlderThan(drainTime)
                || now - backlog.refusedAt < DRAIN_TIME.toNanos();
        boolean isOverwhelmed = isCold.getAsBoolean()
                && backlogsBySend.size() >= LEAST_BACKLOG
                && meanLagNanos.valueAt(now) >= (double) FAR_LAG.toNanos();
        if ((isFull && isBounded) || isOverwhelmed) {
            backlog.refusedAt = now;
            return false;
        }
        backlog.admittedAt.put(send, now);
        backlogsBySend.put(send, backlog);
        return true;
    }

    /** It may be repeated. A send that was refused, or that joined another, has not ended and earns its flow nothing. */
    synchronized void remove(SendId send, boolean hasEnded) {
        Backlog backlog = backlogsBySend.remove(send);
        if (backlog != null) {
            backlog.admittedAt.remove(send);
            backlog.advance(nanoTime.getAsLong());
            backlog.recentEndings += hasEnded ? 1 : 0;
        }
    }

    /** From 0 on an idle cluster to 1 on one that is short of CPU. */
    private double congestion(long now) {
        long weight = Math.min(now - sampledAt, LAG_HALF_LIFE.toNanos());
        sampledAt = now;
        meanLagNanos.add((double) lag.get().toNanos(), (double) weight, now);
        return Math.min(1, Math.pow(meanLagNanos.valueAt(now) / (double) CONGESTED_LAG.toNanos(), STEEPNESS));
    }

    private Backlog backlogOf(AdmissionFlow flow, long now) {
        Backlog backlog = byRecentUse.computeIfAbsent(flow, _ -> new Backlog());
        byRecentUse.putLast(flow, backlog);
        backlog.advance(now);
        while (now - byRecentUse.firstEntry().getValue().usedAt > LONGEST_COUNTED.toNanos()) {
            byRecentUse.pollFirstEntry().getValue().advance(now);
        }
        return backlog;
    }
}
