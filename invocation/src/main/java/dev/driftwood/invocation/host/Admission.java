package dev.driftwood.invocation.host;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.cluster.admission.Flow;
import dev.driftwood.cluster.admission.Turnstile;
import dev.driftwood.invocation.placement.Demand;
import dev.driftwood.invocation.placement.Forecast;
import dev.driftwood.invocation.placement.Habits;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Sheds invocations before they are accepted, by the wait for a core that they would meet. Functions queue for workers,
 * and that wait is forecast here. Their commits and messages queue with all the node's other work, which the
 * {@link Turnstile} paces. Thread-safe.
 *
 * <p>A burst may build a long queue, since that drains by itself and refusing it would help nobody. A queue that
 * overflows or <em>stands</em> means overload: from then on it is held short, so that what is accepted is also on time. The heaviest
 * flow is refused at the shortest queue, which leaves the queue below the point where lighter flows are refused.
 */
public final class Admission {
    private static final Duration BURST_QUEUE = Duration.ofMillis(1200);
    private static final Duration HEAVIEST_FLOWS_QUEUE = Duration.ofMillis(250);
    private static final Duration LIGHTEST_FLOWS_QUEUE = Duration.ofMillis(600);
    private static final Duration STANDING = Duration.ofSeconds(1);

    /** With this much computing ahead of it, a node takes nothing more from anyone. */
    private static final Duration FULL_QUEUE = Duration.ofSeconds(5);

    /** About how long an admitted function takes to reach a queue where it can be seen. */
    private static final double UNSEEN_NANOS = Duration.ofMillis(100).toNanos();

    /** A write is two commits, and each waits for a thread three times. */
    private static final int LAGS_IN_A_WRITE = 6;

    /** A lag that is harmless to most functions would use up all the time of one that writes a hundred times. */
    private static final Duration LONGEST_WRITING = Duration.ofSeconds(6);

    private static final int MAX_FUNCTIONS = 10_000;
    private static final int REFUSALS_REMEMBERED = 1 << 14;

    /** How long new work would wait for one of this node's own cores. */
    public interface Cores {
        Duration waitFor(boolean isShort);

        int count();
    }

    /** What the last few invocations of a function did. */
    private record Usual(double writes, double cpuMicros) {
        static final Usual UNKNOWN = new Usual(0, 0);
        private static final int INVOCATIONS_REMEMBERED = 8;

        Usual after(Usual last) {
            return new Usual(
                    writes + (last.writes - writes) / INVOCATIONS_REMEMBERED,
                    cpuMicros + (last.cpuMicros - cpuMicros) / INVOCATIONS_REMEMBERED);
        }
    }

    private final Cores cores;
    private final Turnstile turnstile;
    private final RetryBudget retries;
    private final Demand demand;
    private final Habits habits;
    private final BooleanSupplier hasMemory;
    private final LongSupplier nanoTime;
    private final Meter.MeterProvider<Counter> refusals;

    /** Hashes of ids. A collision only puts an invocation in the wrong line. */
    private final AtomicIntegerArray turnedAway = new AtomicIntegerArray(REFUSALS_REMEMBERED);

    private final Cache<String, Usual> usual = Caffeine.newBuilder()
            .maximumSize(MAX_FUNCTIONS)
            .executor(Runnable::run)
            .build();

    private volatile boolean leaving;
    private double unseenCpuNanos;
    private long unseenAt;
    private long longSince;
    private long lastLongAt;
    private long sheddingUntil;

    public Admission(
            Cores cores,
            Turnstile turnstile,
            Demand demand,
            Habits habits,
            BooleanSupplier hasMemory,
            LongSupplier nanoTime,
            MeterRegistry metrics) {
        this.cores = cores;
        this.turnstile = turnstile;
        retries = new RetryBudget(cores.count(), nanoTime);
        this.demand = demand;
        this.habits = habits;
        this.hasMemory = hasMemory;
        this.nanoTime = nanoTime;
        refusals = Counter.builder("driftwood.refusals")
                .description(
                        "Invocations that were shed, by what was short: workers, memory, or the pace that lag allows")
                .withRegistry(metrics);
        List.of("workers", "memory", "pace").forEach(cause -> refusals.withTag("short_of", cause));
        unseenAt = longSince = lastLongAt = sheddingUntil = nanoTime.getAsLong();
    }

    public void learnFrom(Entry ended) {
        var last = new Usual(ended.getWritesCount(), (double) ended.getEnding().getCpuMicros());
        usual.asMap().merge(ended.getRequest().getCode().getHash(), last, Usual::after);
    }

    private Usual usualOf(String code) {
        return Objects.requireNonNullElse(usual.getIfPresent(code), Usual.UNKNOWN);
    }

    /** From now on there is no room. Attempts that are here carry on. */
    public void leave() {
        leaving = true;
    }

    /** Whether this node can take an attempt that has been accepted already, by recovery or from another node. */
    public boolean hasRoom() {
        return !leaving && cores.waitFor(false).compareTo(FULL_QUEUE) < 0 && hasMemory.getAsBoolean();
    }

    /** What recent invocations of the module with this hash computed, or zero if this node has seen none end. */
    public Duration usualCpu(String code) {
        return Duration.ofNanos((long) (usualOf(code).cpuMicros() * 1000));
    }

    /** Retries go ahead of new work, within their {@link RetryBudget}. */
    public boolean admitRetry(Duration cpu) {
        boolean isContended = cores.waitFor(false).compareTo(HEAVIEST_FLOWS_QUEUE) > 0;
        return hasRoom() && retries.tryTake(cpu, isContended, () -> turnstile.tryJump(Flow.RESENDS));
    }

    /** Whether a waiting client's node may ask home for the outcome. This may wait at the turnstile. */
    boolean admitQuestion() {
        return turnstile.pass(Flow.WAITERS);
    }

    Duration lag() {
        return turnstile.lag();
    }

    /**
     * This may wait at the turnstile.
     *
     * @param follows whether it will take over another's work, and so needs only short turns
     */
    public boolean admit(Request request, boolean follows) {
        String code = request.getCode().getHash();
        Demand.Standing flow = demand.standingOf(code, request.getArguments());
        if (!hasRoom()) {
            return refuse(hasMemory.getAsBoolean() ? "workers" : "memory");
        }
        if (!(follows
                ? admits(cores.waitFor(true), Duration.ZERO, 1)
                : hasWorkersFor(flow, habits.startsShort(code)))) {
            return refuse("workers");
        }
        // Followers read nothing, so no object is hot for them. They must not share a line with the rest of their
        // function.
        String line = follows ? "followers of " + code : flow.name();
        int writes = (int) usualOf(code).writes();
        boolean writesInTime =
                lag().multipliedBy((long) writes * LAGS_IN_A_WRITE).compareTo(LONGEST_WRITING) < 0;
        return (writesInTime && passes(request.getId(), Flow.invocations(line, writes))) || refuse("pace");
    }

    private boolean refuse(String shortOf) {
        refusals.withTag("short_of", shortOf).increment();
        return false;
    }

    private boolean passes(String id, Flow flow) {
        int slot = Math.floorMod(id.hashCode(), REFUSALS_REMEMBERED);
        boolean passes = turnstile.pass(turnedAway.get(slot) == id.hashCode() ? Flow.RESENDS : flow);
        if (!passes) {
            turnedAway.set(slot, id.hashCode());
        }
        return passes;
    }

    private boolean hasWorkersFor(Demand.Standing flow, boolean startsShort) {
        // A queue drains only if nobody else feeds it. While this node's own has not drained, others will not have.
        Duration own = cores.waitFor(new Forecast(0, flow.legCpu().toNanos()).isShort());
        Duration undrained =
                flow.quoted().filter(quoted -> quoted.compareTo(own) < 0).orElse(own);
        return admits(
                Collections.max(List.of(flow.queueing(), undrained, cores.waitFor(startsShort))),
                flow.legCpu(),
                flow.weight());
    }

    private synchronized boolean admits(Duration queue, Duration cpu, double weight) {
        long now = nanoTime.getAsLong();
        unseenCpuNanos *= Math.exp((double) (unseenAt - now) / UNSEEN_NANOS);
        unseenAt = now;
        // This keeps a burst from all slipping in before any of it shows in a queue.
        Duration withUnseen = queue.plusNanos((long) (unseenCpuNanos / cores.count()));
        boolean admits = withUnseen.compareTo(isShedding(queue, now) ? longestWhileShedding(weight) : BURST_QUEUE) < 0;
        if (!admits) {
            sheddingUntil = now + STANDING.toNanos();
        }
        unseenCpuNanos += admits ? (double) cpu.toNanos() : 0;
        return admits;
    }

    private boolean isShedding(Duration queue, long now) {
        if (queue.compareTo(LIGHTEST_FLOWS_QUEUE) > 0) {
            if (now - lastLongAt > STANDING.toNanos() / 2) {
                longSince = now;
            }
            lastLongAt = now;
            if (now - longSince > STANDING.toNanos()) {
                sheddingUntil = now + STANDING.toNanos();
            }
        }
        return now - sheddingUntil < 0;
    }

    private static Duration longestWhileShedding(double weight) {
        double spread =
                (double) LIGHTEST_FLOWS_QUEUE.minus(HEAVIEST_FLOWS_QUEUE).toNanos();
        return LIGHTEST_FLOWS_QUEUE.minusNanos((long) (spread * weight));
    }
}
