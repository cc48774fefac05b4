package dev.driftwood.invocation.host;

import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Bounds how many calls with very many effects a busy node accepts of one function. Such a call costs the platform far more than its
 * own CPU time, by which admission prices it, and a burst of them would advance side by side and all run out of time. So would a burst
 * of calls that wait for one another's memory, which is bounded likewise.
 *
 * <p>The rest are only held back. They go on running, and are accepted if they reach their commits or get a place in time.
 */
final class LongRunLimiter {
    static final int MANY_EFFECTS = 32;

    /** The most effects that a call may have take about four seconds of a core. */
    static final int LEAST_PLACES = 6;

    /** With less, the cores have time to spare, and long calls are only waiting. */
    private static final Duration BUSY_LAG = Duration.ofMillis(2);

    /** Each further call would only take a part of the memory that the others need in order to end. */
    static final int LEAST_PLACES_IN_A_SHORTAGE = 3;

    /** While no more than one in so many lacks memory, that says nothing of the others. */
    private static final int CALLS_FOR_A_RARE_ONE = 16;

    private final int places;
    private final int placesInAShortage;
    private volatile WorkerPool.Crowding crowding = new WorkerPool.Crowding(Set.of(), Set.of());

    LongRunLimiter(int cores) {
        places = Math.max(LEAST_PLACES, cores);
        placesInAShortage = Math.max(LEAST_PLACES_IN_A_SHORTAGE, cores);
    }

    /** Call it a few times a second, from one thread. Returns how many calls of each function may lack memory as exceptions. */
    Map<String, Integer> review(List<Attempt> here, Duration lag) {
        Map<String, Integer> rareByCode = new HashMap<>();
        Set<String> codes = new HashSet<>();
        Set<Attempt> carried = new HashSet<>();
        here.stream()
                .filter(call -> call.task().isEmpty())
                .collect(Collectors.groupingBy(call -> call.journey().code()))
                .forEach((code, calls) -> {
                    List<Attempt> withManyEffects = calls.stream()
                            .filter(call -> call.journey().legs() >= MANY_EFFECTS)
                            .toList();
                    List<Attempt> lacking = calls.stream()
                            .filter(LongRunLimiter::hasMetShortage)
                            .toList();
                    int rare = (int) calls.stream()
                                    .filter(LongRunLimiter::holdsMemory)
                                    .count()
                            / CALLS_FOR_A_RARE_ONE;
                    rareByCode.put(code, rare);
                    List<Attempt> rivals = lacking.size() > rare ? calls : lacking;
                    if (rivals.size() > placesInAShortage) {
                        codes.add(code);
                        carried.addAll(calls);
                        rivals.forEach(carried::remove);
                        carried.addAll(nextOf(rivals, placesInAShortage));
                    } else if (withManyEffects.size() > places && (lag.compareTo(BUSY_LAG) >= 0 || isCrowdedBy(code))) {
                        // The lag flickers, and a whole burst would be accepted in one dip.
                        codes.add(code);
                        carried.addAll(nextOf(withManyEffects, places));
                    }
                });
        crowding = new WorkerPool.Crowding(codes, carried);
        return rareByCode;
    }

    private static boolean holdsMemory(Attempt call) {
        return call.lodger().filter(lease -> !lease.holdsNothing()).isPresent();
    }

    private static boolean hasMetShortage(Attempt call) {
        return call.lodger().filter(GuestMemoryLease::hasMetShortage).isPresent();
    }

    /** The oldest that are not accepted, one for each place that the accepted ones leave. */
    private static List<Attempt> nextOf(List<Attempt> calls, int places) {
        long accepted = calls.stream().filter(call -> !call.mayBeRefused()).count();
        return calls.stream()
                .filter(Attempt::mayBeRefused)
                .sorted(Comparator.comparingLong(call -> call.journey().beganAtNanos()))
                .limit(Math.max(0, places - accepted))
                .toList();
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
