package dev.driftwood.invocation.host;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Holds back the calls on this node that would queue at a key for too long, so that they are refused and not accepted. Where several
 * of a function's calls do, its others are expected to join them, and are held back before they have come so far.
 */
final class ContestedFunctions {
    private static final int MOST_LATE_CALLS = 4;

    private final KeyQueues<LocalAttempt> queues = new KeyQueues<>();

    /** By the hash of the module. Refusals empty a queue, and the flood that filled it may be only a moment behind. */
    private final Map<String, Long> contestedAt = new ConcurrentHashMap<>();

    /** Returns which attempts are held back. Call it a few times a second, from one thread. */
    Predicate<LocalAttempt> review(Collection<LocalAttempt> here, long nowNanos) {
        Map<LocalAttempt, String> awaited = new LinkedHashMap<>();
        here.stream()
                .filter(local -> local.attempt().awaitedKey().isPresent())
                .sorted(Comparator.comparingLong(
                        local -> local.attempt().journey().beganAtNanos()))
                .forEach(local -> local.attempt().awaitedKey().ifPresent(key -> awaited.put(local, key)));
        Set<LocalAttempt> late = queues.heldBack(awaited, ContestedFunctions::isCancelled, nowNanos);

        // A refused call stays until those before it have gone. Meanwhile its flow is shed at the gate.
        late.stream()
                .filter(local -> isCancelled(local) && !local.attempt().isAccepted())
                .forEach(local -> local.attempt().journey().reportQueue(KeyQueues.LONGEST_WAIT));

        contestedAt.values().removeIf(since -> nowNanos - since > KeyQueues.LONGEST_WAIT.toNanos());
        late.stream()
                .collect(Collectors.groupingBy(ContestedFunctions::codeOf, Collectors.counting()))
                .forEach((code, calls) -> {
                    if (calls > MOST_LATE_CALLS) {
                        contestedAt.put(code, nowNanos);
                    }
                });
        return local -> late.contains(local)
                || (isContested(codeOf(local)) && !local.attempt().holdsTurn());
    }

    /** Any thread may ask. */
    boolean isContested(String code) {
        return contestedAt.containsKey(code);
    }

    private static boolean isCancelled(LocalAttempt local) {
        return local.lodger().isCancelled();
    }

    private static String codeOf(LocalAttempt local) {
        return local.attempt().journey().code();
    }
}
