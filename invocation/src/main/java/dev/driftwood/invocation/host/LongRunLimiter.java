package dev.driftwood.invocation.host;

import dev.driftwood.invocation.attempt.Attempt;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Bounds how many calls with very many effects a busy node accepts of one function. Such a call costs the platform far more than its
 * own CPU time, by which admission prices it, and a burst of them would advance side by side and all run out of time.
 *
 * <p>The rest are only held back. They go on running, and are accepted if they reach their commits or get a place in time.
 */
final class LongRunLimiter {
    static final int MANY_EFFECTS = 32;

    /** The most effects that a call may have take about four seconds of a core. */
    static final int LEAST_PLACES = 6;

    /** With less, the cores have time to spare, and long calls are only waiting. */
    private static final Duration BUSY_LAG = Duration.ofMillis(2);

    private final int places;
    private volatile WorkerPool.Crowding crowding = new WorkerPool.Crowding(Set.of(), Set.of());

    LongRunLimiter(int cores) {
        places = Math.max(LEAST_PLACES, cores);
    }

    /** Call it a few times a second, from one thread. */
    void review(List<Attempt> here, Duration lag) {
        Set<String> codes = new HashSet<>();
        Set<Attempt> carried = new HashSet<>();
        here.stream()
                .filter(call -> call.task().isEmpty() && call.journey().legs() >= MANY_EFFECTS)
                .collect(Collectors.groupingBy(call -> call.journey().code()))
                .forEach((code, calls) -> {
                    // The lag flickers, and a whole burst would be accepted in one dip.
                    if (calls.size() > places && (lag.compareTo(BUSY_LAG) >= 0 || isCrowdedBy(code))) {
                        codes.add(code);
                        calls.stream()
                                .filter(call -> !call.isAccepted())
                                .sorted(Comparator.comparingLong(
                                        call -> call.journey().beganAtNanos()))
                                .limit(Math.max(
                                        0,
                                        places
                                                - calls.stream()
                                                        .filter(Attempt::isAccepted)
                                                        .count()))
                                .forEach(carried::add);
                    }
                });
        crowding = new WorkerPool.Crowding(codes, carried);
    }

    /** Whether its acceptance should wait. Any thread may ask. */
    boolean holdsBack(Attempt attempt) {
        return crowding.holdsBack(attempt);
    }

    /** Any thread may ask. */
    boolean isCrowdedBy(String code) {
        return crowding.codes().contains(code);
    }
}
