package dev.driftwood.invocation.host;

import dev.driftwood.invocation.home.InvocationDeadline;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Holds back the calls on this node that would queue at a key for too long, so that they are refused and not accepted. Where one
 * of a function's calls does, its others are expected to join it, and are held back before they have come so far. So are those of
 * a sudden burst, for a time that refuses none, since on a cold node they would all be accepted before the first had reached a key.
 */
final class ContestedFunctions {
    /** The pace may halve, and the wait still ends well before the deadline. */
    private static final Duration LONGEST_WAIT = InvocationDeadline.GIVE_UP_AFTER.dividedBy(3);

    /** Until then a call's place says little, since older ones are still arriving ahead of it. */
    private static final Duration TIME_TO_REACH_A_QUEUE = Duration.ofSeconds(1);

    private static final int MOST_LATE_CALLS = 4;
    private static final int MOST_UNPROVEN_CALLS = 8;
    private static final Duration PROBATION = Duration.ofSeconds(2);

    /** A function that has been this busy so lately is not put on probation again. */
    private static final Duration BURST_MEMORY = Duration.ofSeconds(10);

    /** Both are by the hash of the module. */
    private final Map<String, Long> contestedUntil = new ConcurrentHashMap<>();

    private final Map<String, Long> lastBurstAt = new HashMap<>();

    /** Returns which attempts are held back. Call it a few times a second, from one thread. */
    Predicate<LocalAttempt> review(Set<LocalAttempt> here, long nowNanos) {
        Set<LocalAttempt> late = here.stream()
                .filter(local -> local.attempt()
                                .expectedWaitForKey()
                                .map(ageOf(local, nowNanos)::plus)
                                .orElse(Duration.ZERO)
                                .compareTo(LONGEST_WAIT)
                        > 0)
                .collect(Collectors.toSet());
        List<String> queued = codesWithMoreThan(MOST_LATE_CALLS, late.stream());

        // Calls that commit at their first try, or meet their first conflict, are accepted by that. So the flow is shed
        // too.
        late.stream()
                .filter(local ->
                        queued.contains(codeOf(local)) && ageOf(local, nowNanos).compareTo(PROBATION) > 0)
                .forEach(local -> local.attempt().journey().reportQueue(LONGEST_WAIT));

        contestedUntil.values().removeIf(until -> nowNanos - until > 0);
        lastBurstAt.values().removeIf(at -> nowNanos - at > BURST_MEMORY.toNanos());
        Stream<LocalAttempt> unproven = here.stream()
                .filter(local ->
                        !local.attempt().isAccepted() && local.attempt().task().isEmpty())
                .filter(local -> ageOf(local, nowNanos).compareTo(AttemptHeartbeats.INTERVAL.dividedBy(2)) > 0);
        for (String code : codesWithMoreThan(MOST_UNPROVEN_CALLS, unproven)) {
            if (lastBurstAt.put(code, nowNanos) == null) {
                contestedUntil.putIfAbsent(code, nowNanos + PROBATION.toNanos());
            }
        }
        // Refusals empty a queue, and the flood that filled it may be only a moment behind.
        late.forEach(local -> contestedUntil.put(codeOf(local), nowNanos + LONGEST_WAIT.toNanos()));
        // A leader that lags may take longer than the probation to say how long its queue is.
        Stream<LocalAttempt> unanswered =
                here.stream().filter(local -> local.attempt().awaitsWordOfATurn() && !isYoung(local, nowNanos));
        codesWithMoreThan(MOST_LATE_CALLS, unanswered)
                .forEach(code -> contestedUntil.put(code, nowNanos + LONGEST_WAIT.toNanos()));
        return local -> local.attempt().expectedWaitForKey().isPresent()
                ? late.contains(local) || isYoung(local, nowNanos)
                : local.attempt().awaitsWordOfATurn() || isContested(codeOf(local));
    }

    private static boolean isYoung(LocalAttempt local, long nowNanos) {
        return ageOf(local, nowNanos).compareTo(TIME_TO_REACH_A_QUEUE) < 0;
    }

    /** Any thread may ask. */
    boolean isContested(String code) {
        return contestedUntil.containsKey(code);
    }

    private static List<String> codesWithMoreThan(int calls, Stream<LocalAttempt> among) {
        return among
                .collect(Collectors.groupingBy(ContestedFunctions::codeOf, Collectors.counting()))
                .entrySet()
                .stream()
                .filter(code -> code.getValue() > calls)
                .map(Map.Entry::getKey)
                .toList();
    }

    private static Duration ageOf(LocalAttempt local, long nowNanos) {
        return Duration.ofNanos(nowNanos - local.attempt().journey().beganAtNanos());
    }

    private static String codeOf(LocalAttempt local) {
        return local.attempt().journey().code();
    }
}
