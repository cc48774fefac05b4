package dev.driftwood.invocation.placement;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.wire.ShippedAttempt;
import dev.driftwood.invocation.wire.TaskOrder;
import dev.driftwood.invocation.wire.TracedHop;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Where an attempt has been, and which {@link ExecutionLeg} it is on. Its times leave out time on the wire. */
public final class AttemptTrace {
    /** How soon after a send its client expects the reply. */
    public static final Duration DUE_AFTER = Duration.ofSeconds(1);

    /** A commit on busy nodes can take this long. */
    static final Duration TIME_TO_COMMIT = Duration.ofMillis(300);

    /** An attempt whose bytes arrive within this time of its beginning can still compute and commit within a second. */
    public static final Duration READ_WITHIN = Duration.ofMillis(600);

    /** Later hops are left out of the trace, so that it fits in a log entry. */
    private static final int MAX_HOPS = 128;

    private static final int MAX_KEY_CHARS = 256;

    /**
     * The node that the attempt is on, and what that node knows of functions.
     *
     * @param count is told the placement of each leg that resumes there
     */
    public record Stop(String node, FunctionProfiles habits, Consumer<String> count, MonotonicClock clock) {
        public Stop(String node, FunctionProfiles habits, Consumer<String> count) {
            this(node, habits, count, MonotonicClock.SYSTEM);
        }

        public Stop(String node, FunctionProfiles habits) {
            this(node, habits, _ -> {});
        }
    }

    private final Stop here;
    private final String code;
    private final List<TracedHop> trace;
    private final Map<String, Integer> legsBegun;
    private final long beganAtNanos;
    private long admissionMicros;
    private long readBytesBefore;
    private final Set<NodeId> refusers = new HashSet<>();
    private final Set<NodeId> avoided = new HashSet<>();
    private volatile long reportedAtMicros;
    private volatile int legs;
    private volatile long cpuNanos;
    private volatile ExecutionLeg leg;
    private volatile long legBeganAtNanos;
    private boolean hasMovedOnThisLeg;
    private volatile boolean isAwaited;
    private final boolean stays;

    /** The size of the continuation that has just arrived, until it has resumed. Otherwise 0. */
    private int arrivedBytes;

    private AttemptTrace(Stop here, String code, ShippedAttempt shipped, int arrivedBytes) {
        this.here = here;
        this.code = code;
        this.arrivedBytes = arrivedBytes;
        trace = new ArrayList<>(shipped.getTraceList());
        legsBegun = new HashMap<>(shipped.getLegsBegunMap());
        legs = legsBegun.values().stream().mapToInt(Integer::intValue).sum();
        beganAtNanos = here.clock().nanos() - shipped.getElapsedMicros() * 1000;
        admissionMicros = shipped.getAdmissionMicros();
        readBytesBefore = shipped.getReadBytesBefore();
        reportedAtMicros = shipped.getReportedAtMicros();
        cpuNanos = shipped.getCpuNanos();
        leg = shipped.hasLeg() ? ExecutionLeg.unpack(shipped.getLeg()) : ExecutionLeg.START;
        legBeganAtNanos = here.clock().nanos();
        hasMovedOnThisLeg = arrivedBytes > 0;
        stays = shipped.getTask().getStays();
        isAwaited = shipped.getTask().getIsAwaited();
    }

    public static AttemptTrace begin(Stop here, String code) {
        return new AttemptTrace(here, code, ShippedAttempt.getDefaultInstance(), 0);
    }

    public static AttemptTrace arrive(Stop here, ShippedAttempt shipped, int continuationBytes) {
        return new AttemptTrace(here, shipped.getRequest().getCode().getHash(), shipped, continuationBytes);
    }

    /**
     * For a task, which sets out from where its parent is now. It goes on counting its parent's legs, or its first read of a
     * large object would be forecast from the parent's first read of a tiny one, at a thousand times its cost.
     */
    public AttemptTrace branch(TaskOrder order) {
        long now = elapsedMicros();
        ShippedAttempt start = ShippedAttempt.newBuilder()
                .setTask(order)
                .setLeg(ExecutionLeg.TASK.pack())
                .putAllLegsBegun(legsBegun)
                .setElapsedMicros(now)
                .setAdmissionMicros(admissionMicros)
                .setReportedAtMicros(now)
                .build();
        return new AttemptTrace(here, code, start, 0);
    }

    /** The function begins again. Its time goes on, but only the run that counts is shown and charged. */
    public void restart() {
        trace.clear();
        legsBegun.clear();
        legs = 0;
        readBytesBefore = 0;
        cpuNanos = 0;
        leg = ExecutionLeg.START;
        legBeganAtNanos = clock().nanos();
        isAwaited = false;
    }

    /** Takes in a task that has ended. Its CPU time is the parent's, but teaches nothing about the parent's own leg. */
    public void join(int task, List<TracedHop> hops, long taskCpuNanos) {
        // Some room is left for the parent's own last hops.
        hops.stream()
                .limit(Math.max(0, MAX_HOPS * 7 / 8 - trace.size()))
                .forEach(hop -> trace.add(hop.toBuilder().setTask(task + 1).build()));
        cpuNanos = cpuNanos() + taskCpuNanos;
        leg = leg().afterCharging(taskCpuNanos);
    }

    public ShippedAttempt.Builder pack() {
        return ShippedAttempt.newBuilder()
                .addAllTrace(trace)
                .putAllLegsBegun(legsBegun)
                .setLeg(leg.pack())
                .setReadBytesBefore(readBytesBefore)
                .setCpuNanos(cpuNanos)
                .setElapsedMicros(elapsedMicros())
                .setAdmissionMicros(admissionMicros)
                .setReportedAtMicros(reportedAtMicros);
    }

    /** Notes what a turn of guest code came to. If that ends a leg, the node learns from it. */
    public void reached(Step step) {
        switch (step) {
            case Step.Yielded(var effect, var rest) -> {
                cpuNanos = rest.usage().cpu().toNanos();
                if (!leg.goesOnWith(effect)) {
                    endLeg();
                    beginLeg(effect);
                }
            }
            case Step.Finished(var _, var usage) -> {
                cpuNanos = usage.cpu().toNanos();
                endLeg();
            }
            case Step.Abandoned _ -> {}
        }
    }

    /** Notes that the function goes on from a state that another run computed, which teaches nothing. */
    public void skipTo(long sharedCpuNanos) {
        cpuNanos = sharedCpuNanos;
        leg = new ExecutionLeg(ExecutionLeg.Kind.SHARED, 0, "", 0, 0, 0, cpuNanos);
    }

    private void beginLeg(Effect effect) {
        int ordinal = legsBegun.merge(ExecutionLeg.Kind.of(effect).name(), 1, Integer::sum) - 1;
        legs = legs() + 1;
        leg = ExecutionLeg.after(effect, ordinal, cpuNanos);
        legBeganAtNanos = clock().nanos();
    }

    private void endLeg() {
        here.habits().learn(code, leg, new LegForecast(leg.readBytes(), cpuNanos - leg.cpuBeforeNanos()));
        readBytesBefore += leg.readBytes();
        hasMovedOnThisLeg = false;
        refusers.clear();
    }

    /** What is left of this leg. */
    public LegForecast forecast() {
        return forecastAfter(0);
    }

    /** The same, during a turn that has used so much. Any thread may ask. */
    public LegForecast forecastAfter(long cpuNanosOfTurn) {
        ExecutionLeg now = leg;
        return here.habits()
                .forecast(code, now)
                .less(now.readBytes(), cpuNanos + cpuNanosOfTurn - now.cpuBeforeNanos());
    }

    /** Since the leg began, or came to this node. Any thread may ask. */
    public long nanosOnLeg() {
        return clock().nanos() - legBeganAtNanos;
    }

    /** What reading an object that is only being opened usually takes, if that is long and could be done elsewhere. */
    Optional<LegForecast> longReadingOf(String key) {
        int ordinal = legsBegun.getOrDefault(ExecutionLeg.Kind.READ.name(), 0);
        return here.habits()
                .usual(code, new ExecutionLeg(ExecutionLeg.Kind.READ, ordinal, key, 0, 0, 0, 0))
                .filter(reading -> !reading.isShort() && !stays);
    }

    /** What this node knows of functions. */
    public FunctionProfiles profiles() {
        return here.habits();
    }

    /** A function moves at most once on a leg, so it never bounces without progress. Nor is any node asked twice. */
    public boolean mayGoTo(NodeId other) {
        return mayMove() && !refusers.contains(other) && !avoids(other);
    }

    /** Says that other invocations wait to share what it computes. */
    public void markAwaited() {
        isAwaited = true;
    }

    public boolean isAwaited() {
        return isAwaited;
    }

    public boolean isAt(NodeId node) {
        return here.node().equals(node.name());
    }

    boolean mayMove() {
        return !hasMovedOnThisLeg && !stays;
    }

    /** For a hedge, which should not follow its rival. It holds until the attempt moves. Call it before the attempt runs. */
    public void avoid(NodeId other) {
        avoided.add(other);
    }

    boolean avoids(NodeId node) {
        return avoided.contains(node);
    }

    public void refusedBy(NodeId other) {
        refusers.add(other);
    }

    public void resumed(Effect effect, Continuation rest, boolean pulled) {
        boolean shipped = arrivedBytes > 0;
        boolean isNews = shipped || (leg.readBytes() == 0 && !(effect instanceof Effect.Refetch));
        String placement = shipped ? "ship" : pulled ? "pull" : "local";
        if (isNews) {
            here.count().accept(placement);
        }
        if (isNews && trace.size() < MAX_HOPS) {
            String key = leg.objectName();
            trace.add(TracedHop.newBuilder()
                    .setEffect(leg.effectName())
                    .setKey(key.substring(0, Math.min(key.length(), MAX_KEY_CHARS)))
                    .setNode(here.node())
                    .setPlacement(placement)
                    .setContinuationBytes(shipped ? arrivedBytes : rest.roughBytes())
                    .setAtMicros(elapsedMicros())
                    .build());
        }
        if (effect instanceof Effect.Read read) {
            leg = leg().having(read);
        }
        arrivedBytes = 0;
    }

    /** The hash of the function's code. */
    public String code() {
        return code;
    }

    public ExecutionLeg leg() {
        return leg;
    }

    /** How many effects this run has had, counting a run of reads as one. Any thread may ask. */
    public int legs() {
        return legs;
    }

    /** On all its earlier legs. */
    public long readBytesBefore() {
        return readBytesBefore;
    }

    public List<TracedHop> trace() {
        return List.copyOf(trace);
    }

    /** What the function has used so far, on all nodes. */
    public long cpuNanos() {
        return cpuNanos;
    }

    public MonotonicClock clock() {
        return here.clock();
    }

    /** On this node's monotonic clock. */
    public long beganAtNanos() {
        return beganAtNanos;
    }

    /** Call it before the attempt runs. */
    public void wasAdmittedAfter(Duration wait) {
        admissionMicros = wait.toNanos() / 1000;
    }

    /** When its send reached its gateway, on this node's monotonic clock. For any attempt but the first, when it began. */
    public long sentAtNanos() {
        return beganAtNanos - 1000 * admissionMicros;
    }

    /** Whether a quick commit would be on time, and a leisurely one might not. */
    public boolean isNearlyDue() {
        Duration left = DUE_AFTER.minusNanos(1000 * (admissionMicros + elapsedMicros()));
        return left.isPositive() && left.compareTo(TIME_TO_COMMIT) < 0;
    }

    /** How much longer the attempt can wait for bytes and still be on time. It may be negative. */
    public Duration timeLeftToRead() {
        return READ_WITHIN.minusNanos(clock().nanos() - beganAtNanos);
    }

    /** True once in each {@code interval}, wherever the attempt is. Any thread may ask. */
    public boolean takeReport(Duration interval) {
        long now = elapsedMicros();
        if (now - reportedAtMicros < interval.toNanos() / 1000) {
            return false;
        }
        reportedAtMicros = now;
        return true;
    }

    public long elapsedMicros() {
        return (clock().nanos() - beganAtNanos) / 1000;
    }
}
