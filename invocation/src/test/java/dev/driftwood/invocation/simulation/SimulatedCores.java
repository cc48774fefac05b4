package dev.driftwood.invocation.simulation;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.PriorityQueue;

/** A node's cores. Like its {@code WorkerPool}, they serve the oldest call first, so that one of many turns does not queue anew for each. */
final class SimulatedCores {
    static final int COUNT = 2;

    private static final class Turn {
        final long sentAt;
        final long cpuNanos;
        OptionalLong endsAt = OptionalLong.empty();

        Turn(long sentAt, long cpuNanos) {
            this.sentAt = sentAt;
            this.cpuNanos = cpuNanos;
        }
    }

    private final Timeline time;
    private final PriorityQueue<Turn> waiting = new PriorityQueue<>(Comparator.comparingLong(turn -> turn.sentAt));

    /** Sorted. */
    private final long[] freeAt = new long[COUNT];

    SimulatedCores(Timeline time) {
        this.time = time;
    }

    /** Waits for a core, and then holds it for so long. */
    void spend(Duration cpu, long sentAtNanos) {
        var turn = new Turn(sentAtNanos, cpu.toNanos());
        waiting.add(turn);
        for (fillFreeCores(); turn.endsAt.isEmpty(); fillFreeCores()) {
            time.sleep(until(freeAt[0]));
        }
        time.sleep(until(turn.endsAt.getAsLong()));
    }

    Duration waitForOne() {
        return until(freeAt[0])
                .plusNanos(waiting.stream().mapToLong(turn -> turn.cpuNanos).sum() / COUNT);
    }

    private void fillFreeCores() {
        while (!waiting.isEmpty() && freeAt[0] <= time.nanos()) {
            Turn next = waiting.remove();
            freeAt[0] = time.nanos() + next.cpuNanos;
            next.endsAt = OptionalLong.of(freeAt[0]);
            Arrays.sort(freeAt);
        }
    }

    private Duration until(long moment) {
        return Duration.ofNanos(Math.max(0, moment - time.nanos()));
    }
}
