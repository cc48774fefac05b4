package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.chaos.history.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** A home that is down may block the keys of its own commits in flight. */
final class CommitsInFlight {
    static final String EXCUSE = "a key of a commit whose home was down";

    private static final long PROMISED_MICROS = TimeUnit.MICROSECONDS.convert(OutcomeCheck.TIME_TO_OUTCOME);

    private record Commit(String id, Span life) {}

    private final Map<String, List<Commit>> byKey = new HashMap<>();

    /** Only a commit of several keys holds any, and only if it was sent while its home had a majority. */
    CommitsInFlight(List<Invocation> invocations, FaultConditions conditions) {
        for (Invocation invocation : invocations) {
            String id = invocation.id();
            Span life = invocation.life();
            Set<String> held = new HashSet<>(invocation.keysThatItsCommitHolds());
            held.remove(id);
            if (held.size() > 1
                    && invocation.acceptance().isPresent()
                    && conditions.reachable().heldThroughout(new Span(life.start(), life.start()), Set.of(id))) {
                var commit = new Commit(id, untilDue(invocation, conditions));
                held.forEach(key ->
                        byKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(commit));
            }
        }
    }

    /** One that had its majorities for all of the promised time has ended, even if its client has walked away. */
    private static Span untilDue(Invocation invocation, FaultConditions conditions) {
        Span life = invocation.life();
        long accepted = invocation.acceptance().orElseThrow().span().end();
        var promised = new Span(accepted, accepted + PROMISED_MICROS);
        Set<String> needed = new HashSet<>(invocation.keysThatItsCommitHolds());
        needed.add(invocation.id());
        return conditions.reachable().heldThroughout(promised, needed)
                ? new Span(life.start(), Math.min(life.end(), promised.end()))
                : life;
    }

    /** Whether an invocation that may have been committing to one of the keys lacked its home's majority within the span. */
    boolean mayBlock(Set<String> keys, Span span, MajorityTimeline majority) {
        return keys.stream()
                .flatMap(key -> byKey.getOrDefault(key, List.of()).stream())
                .anyMatch(
                        commit -> commit.life().overlaps(span) && !majority.heldThroughout(span, Set.of(commit.id())));
    }
}
