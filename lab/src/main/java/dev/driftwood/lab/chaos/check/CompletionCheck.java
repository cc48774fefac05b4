package dev.driftwood.lab.chaos.check;

import static dev.driftwood.lab.chaos.check.Invocation.says;

import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Span;
import java.util.Optional;
import java.util.Set;

/**
 * Whether an invocation that has written was finished, and not failed, once its shards were back.
 *
 * <p>Its home may fail it while another of its shards is still out, since the time to an outcome can run out during
 * such an outage. A client does not always learn when a failure was committed. So a failure is held against the cluster
 * only if it cannot have been committed then, or if the invocation was seen to wait for the outage to end.
 */
final class CompletionCheck {
    /** The other failures have causes that no waiting can cure: a full disk, or a version that has been collected. */
    private static final Set<String> GIVING_UP = Set.of("timed_out", "too_many_attempts");

    /** A shard whose nodes are back has a leader, and has been found again by those who wait for it, within this time. */
    private static final long RETURN_MICROS = 10_000_000;

    private CompletionCheck() {}

    static boolean gaveUpAfterWriting(Invocation invocation) {
        return invocation.isValid()
                && invocation
                        .outcome()
                        .filter(outcome -> !outcome.writes().isEmpty() && GIVING_UP.contains(outcome.errorCode()))
                        .isPresent();
    }

    static Optional<Violation> of(Invocation invocation, FaultConditions conditions) {
        if (!gaveUpAfterWriting(invocation) || isExcused(invocation, conditions)) {
            return Optional.empty();
        }
        Standing outcome = invocation.outcome().orElseThrow();
        return Optional.of(invocation.breaks(
                Promise.FINISHED,
                "it made %d writes, and failed although its shards were reachable: %s"
                        .formatted(outcome.writes().size(), outcome.error())));
    }

    private static boolean isExcused(Invocation invocation, FaultConditions conditions) {
        Span life = invocation.life();
        Set<String> keys = invocation.keys();
        boolean slowed = conditions.faultsIn(life).anyMatch(Fault::onlySlows);
        return (slowed && !conditions.healthy().heldThroughout(life, keys))
                || conditions.healthy().outlasted(whenItMayHaveFailed(invocation), invocation.id(), keys);
    }

    private static Span whenItMayHaveFailed(Invocation invocation) {
        Span life = invocation.life();
        long lastPending = invocation.calls().stream()
                .filter(call -> says(call, standing -> standing.state().equals("pending")))
                .mapToLong(call -> call.span().start())
                .max()
                .orElse(life.start());
        long accepted = invocation.acceptance().orElseThrow().span().end();
        if (new Span(accepted, lastPending).length().compareTo(OutcomeCheck.TIME_TO_OUTCOME) > 0) {
            // Its home had chosen to let it wait.
            return invocation.ending().orElseThrow().span();
        }
        return new Span(Math.max(life.start(), Math.min(lastPending, life.end()) - RETURN_MICROS), life.end());
    }
}
