package dev.driftwood.invocation.host;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SequencedSet;

/** The turns of one expected length that wait for a core or have one. The lock of their {@link WorkerPool} guards it. */
final class TurnLane {
    final int maxRunning;
    final long tenureNanos;
    final PriorityQueue<GuestTurn> waiting = new PriorityQueue<>(GuestTurn.BY_DUE);
    final SequencedSet<GuestTurn> waitingByArrival = new LinkedHashSet<>();
    final List<GuestTurn> running = new ArrayList<>();
    long waitingNanos;

    TurnLane(int maxRunning, Duration tenure) {
        this.tenureNanos = tenure.toNanos();
        this.maxRunning = maxRunning;
    }

    void add(GuestTurn turn, long now) {
        turn.queuedAt = now;
        waiting.add(turn);
        waitingByArrival.add(turn);
        waitingNanos += turn.expectedNanos;
    }

    GuestTurn removeFirst() {
        GuestTurn turn = waiting.remove();
        waitingByArrival.remove(turn);
        waitingNanos -= turn.expectedNanos;
        return turn;
    }

    boolean canStartFirst(int cores, long now) {
        return !waiting.isEmpty() && running.size() < maxRunning && inTheWayOf(waiting.element(), now) < cores;
    }

    private int inTheWayOf(GuestTurn next, long now) {
        int count = 0;
        for (GuestTurn turn : running) {
            long keepsItsPlace = turn.dueAt - next.dueAt <= 0 ? tenureNanos : WorkerPool.SLICE.toNanos();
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
