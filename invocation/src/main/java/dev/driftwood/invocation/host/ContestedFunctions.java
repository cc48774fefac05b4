package dev.driftwood.invocation.host;

import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.home.AcceptanceTimes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Keeps the calls on this node from being accepted while they queue for a key, so that a queue never holds more accepted calls than
 * have had their turn in it. No forecast of the wait is needed, and none could be trusted on cores that are full.
 *
 * <p>A slow call would be accepted before it had reached its key, or its second key. So once one of a function's calls is late at a
 * key, the others try to be accepted only with their commits. They are all held back while many are late, and for the first moments
 * of a sudden burst, which refuses none.
 */
public final class ContestedFunctions {
    private static final int MOST_LATE_CALLS = 4;
    private static final int MOST_UNPROVEN_CALLS = 8;
    private static final Duration PROBATION = Duration.ofSeconds(2);

    /** A queue has to show before the probation ends. */
    private static final Duration LATE = PROBATION.multipliedBy(3).dividedBy(4);

    /** How long a burst or a late call is remembered. A burst that goes on is not put on probation again. */
    private static final Duration MEMORY = Duration.ofSeconds(10);

    /** A command then takes about half a second, and losing one run costs a third of an invocation's time. */
    private static final Duration LAG_OF_FULL_CORES = Duration.ofMillis(20);

    /** It would ask to be accepted a moment later. One that has only just got its turn has until then to plan. */
    private static final Duration LAST_CHANCE_TO_REFUSE = AcceptanceTimes.ASK_AT.plusMillis(200);

    /** All are by the hash of the module. */
    private final Map<String, Long> contestedUntil = new ConcurrentHashMap<>();

    private final Map<String, Long> lastLateAt = new ConcurrentHashMap<>();
    private final Map<String, Long> lastBurstAt = new HashMap<>();

    /** Call it a few times a second, from one thread. */
    public void review(List<Attempt> here, long nowNanos) {
        contestedUntil.values().removeIf(until -> nowNanos - until > 0);
        lastBurstAt.values().removeIf(at -> nowNanos - at > MEMORY.toNanos());
        lastLateAt.values().removeIf(at -> nowNanos - at > MEMORY.toNanos());
        here.stream()
                .filter(call ->
                        call.task().isEmpty() && isOlder(call, AttemptHeartbeats.INTERVAL.dividedBy(2), nowNanos))
                .collect(Collectors.groupingBy(call -> call.journey().code()))
                .forEach((code, slowCalls) -> review(code, slowCalls, nowNanos));
    }

    private void review(String code, List<Attempt> slowCalls, long nowNanos) {
        if (slowCalls.stream().filter(Attempt::mayBeRefused).count() > MOST_UNPROVEN_CALLS
                && lastBurstAt.put(code, nowNanos) == null) {
            contestedUntil.putIfAbsent(code, nowNanos + PROBATION.toNanos());
        }
        List<Attempt> late = slowCalls.stream()
                .filter(call -> call.waitsForKey() && isOlder(call, LATE, nowNanos))
                .toList();
        if (!late.isEmpty()) {
            lastLateAt.put(code, nowNanos);
        }
        if (late.size() > MOST_LATE_CALLS) {
            // Refusals empty a queue, and the flood that filled it may be only a moment behind.
            contestedUntil.put(code, nowNanos + AcceptanceTimes.ASK_AT.toNanos());
        }
    }

    /** Whether its acceptance should wait. Any thread may ask. */
    public boolean holdsBack(Attempt attempt) {
        return attempt.waitsForKey()
                || (!attempt.holdsTurn() && isContested(attempt.journey().code()));
    }

    /** Whether it has rivals, and full cores have kept it from its commit for as long as its acceptance can wait. Any thread may ask. */
    boolean isTooSlowForItsRivals(Attempt attempt, Duration lag, long nowNanos) {
        return lag.compareTo(LAG_OF_FULL_CORES) >= 0
                && hasRivals(attempt.journey().code())
                && nowNanos - attempt.journey().sentAtNanos() > LAST_CHANCE_TO_REFUSE.toNanos();
    }

    /** Whether it may yet have to queue or to run again, so that it had better be accepted with its commit. Any thread may ask. */
    public boolean awaitsCommit(Attempt attempt) {
        return attempt.holdsTurn() || hasRivals(attempt.journey().code());
    }

    /** Any thread may ask. */
    public boolean isContested(String code) {
        return contestedUntil.containsKey(code);
    }

    /** Whether one of its calls has lately been late at a key. Any thread may ask. */
    public boolean hasRivals(String code) {
        return lastLateAt.containsKey(code);
    }

    private static boolean isOlder(Attempt call, Duration age, long nowNanos) {
        return nowNanos - call.journey().beganAtNanos() > age.toNanos();
    }
}
