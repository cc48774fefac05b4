package dev.driftwood.invocation.host;

import dev.driftwood.base.load.AdmissionFlow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.LongUnaryOperator;

/** The turns of one expected length that wait for a core or have one. The lock of their {@link WorkerPool} guards it. */
final class TurnLane {
    /** Calls that reach a queue a little out of order are no reason to share a core. */
    private static final Duration FAR_MORE_URGENT = Duration.ofMillis(400);

    final Executor threads;
    final int maxRunning;
    final long tenureNanos;
    final PriorityQueue<GuestTurn> waiting = new PriorityQueue<>(GuestTurn.BY_SLACK);
    final SequencedSet<GuestTurn> waitingByArrival = new LinkedHashSet<>();
    final List<GuestTurn> running = new ArrayList<>();
    long waitingNanos;
    private final Map<AdmissionFlow, FlowQueue> byFlow = new HashMap<>();

    /** One flow's part of those that wait. */
    private static final class FlowQueue {
        int turns;
        long nanos;
        long yieldsUntil;

        FlowQueue(long now) {
            yieldsUntil = now;
        }
    }

    TurnLane(int maxRunning, Duration tenure, Executor threads) {
        this.threads = threads;
        this.tenureNanos = tenure.toNanos();
        this.maxRunning = maxRunning;
    }

    void add(GuestTurn turn, long now) {
        turn.queuedAt = now;
        waiting.add(turn);
        waitingByArrival.add(turn);
        FlowQueue own = byFlow.computeIfAbsent(turn.flow, _ -> new FlowQueue(now));
        waitingNanos += turn.expectedNanos;
        own.turns++;
        own.nanos += turn.expectedNanos;
    }

    GuestTurn removeFirst() {
        GuestTurn turn = waiting.remove();
        waitingByArrival.remove(turn);
        FlowQueue own = Objects.requireNonNull(byFlow.get(turn.flow));
        waitingNanos -= turn.expectedNanos;
        own.nanos -= turn.expectedNanos;
        if (--own.turns == 0) {
            byFlow.remove(turn.flow);
        }
        return turn;
    }

    /**
     * By how much a new turn of the flow is due later. That falls no faster than time passes, so it overtakes none of its own flow.
     *
     * @param forQueue gives it for so much CPU time of the flow's own that is waiting
     */
    long nanosToYield(AdmissionFlow flow, LongUnaryOperator forQueue, long now) {
        FlowQueue own = byFlow.get(flow);
        if (own == null) {
            return 0;
        }
        long nanos = Math.max(forQueue.applyAsLong(own.nanos), own.yieldsUntil - now);
        own.yieldsUntil = now + nanos;
        return nanos;
    }

    boolean canStartFirst(int cores, long now) {
        return !waiting.isEmpty() && running.size() < maxRunning && inTheWayOf(waiting.element(), now) < cores;
    }

    private int inTheWayOf(GuestTurn next, long now) {
        int count = 0;
        for (GuestTurn turn : running) {
            long keepsItsPlace =
                    turn.dueAt - next.dueAt <= FAR_MORE_URGENT.toNanos() ? tenureNanos : WorkerPool.SLICE.toNanos();
            count += now - turn.startedAt < keepsItsPlace ? 1 : 0;
        }
        return count;
    }

    Duration longestWait(long now) {
        return Duration.ofNanos(waitingByArrival.isEmpty() ? 0 : now - waitingByArrival.getFirst().queuedAt);
    }

    int withinSlice(long now) {
        int count = 0;
        for (GuestTurn turn : running) {
            count += now - turn.startedAt < WorkerPool.SLICE.toNanos() ? 1 : 0;
        }
        return count;
    }

    /** One that has run past its forecast is expected to run as much again. */
    long runningNanos(long now, double speed) {
        long left = 0;
        for (GuestTurn turn : running) {
            left += Math.abs(turn.expectedNanos - (long) (speed * (double) (now - turn.startedAt)));
        }
        return left;
    }
}
