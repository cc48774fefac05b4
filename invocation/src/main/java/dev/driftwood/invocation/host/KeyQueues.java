package dev.driftwood.invocation.host;

import dev.driftwood.invocation.home.InvocationDeadline;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Tells which attempts on this node would get their turn at a key too late. Rivals for one key commit one after another, and use
 * no core while they wait, so no other signal shows that queue. It is served in order, so the pace at which this node's own attempts
 * leave it says how long the rest of them will wait. For one thread.
 *
 * @param <A> an attempt
 */
final class KeyQueues<A> {
    /** The pace may halve, and the wait still ends well before the deadline. */
    static final Duration LONGEST_WAIT = InvocationDeadline.GIVE_UP_AFTER.dividedBy(3);

    /** A pace that was seen for less than this may be luck. */
    private static final Duration SHORTEST_SAMPLE = Duration.ofSeconds(1);

    private final Map<String, SequencedMap<A, Wait>> queues = new HashMap<>();

    private static final class Wait {
        final long since;
        int turnsSeen;

        Wait(long since) {
            this.since = since;
        }
    }

    /**
     * Call it a few times a second. Returns the attempts that are not yet known to get their turn in time.
     *
     * @param awaited the key that each attempt has queued for, until the attempt has ended
     * @param isCancelled such an attempt gives its turn back at once, which says nothing of the pace
     */
    Set<A> heldBack(Map<A, String> awaited, Predicate<A> isCancelled, long now) {
        queues.forEach((key, queue) -> {
            List<A> served = queue.keySet().stream()
                    .filter(attempt -> !key.equals(awaited.get(attempt)))
                    .toList();
            served.forEach(queue::remove);
            int turns = (int) served.stream().filter(isCancelled.negate()).count();
            queue.values().forEach(wait -> wait.turnsSeen += turns);
        });
        queues.values().removeIf(Map::isEmpty);
        awaited.forEach((attempt, key) ->
                queues.computeIfAbsent(key, _ -> new LinkedHashMap<>()).putIfAbsent(attempt, new Wait(now)));

        Set<A> late = new HashSet<>();
        for (SequencedMap<A, Wait> queue : queues.values()) {
            int place = 0;
            for (Map.Entry<A, Wait> waiter : queue.entrySet()) {
                long sample = Math.max(now - waiter.getValue().since, SHORTEST_SAMPLE.toNanos());
                if (++place * sample > waiter.getValue().turnsSeen * LONGEST_WAIT.toNanos()) {
                    late.add(waiter.getKey());
                }
            }
        }
        return late;
    }
}
