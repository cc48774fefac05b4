package dev.driftwood.lab.chaos.check;

import static dev.driftwood.lab.chaos.check.Invocation.says;

import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Request.Find;
import dev.driftwood.lab.chaos.history.Request.Invoke;
import dev.driftwood.lab.chaos.history.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Whether all that was said about one invocation tells one story, and that story ends in time. */
final class OutcomeCheck {
    static final Duration TIME_TO_OUTCOME = Duration.ofSeconds(30);

    /**
     * A send that waits is not told when it was accepted. The documents allow 1.25 s for its admission, and 750 ms until
     * its gateway has it accepted. If that took longer, the rest counts against the node.
     */
    private static final long ACCEPTING_MICROS = 2_000_000;

    private static final Set<String> SCRIPTED_FAILURES = Set.of("scripted", "trap");

    private final Invocation invocation;
    private final FaultConditions conditions;
    private final List<Violation> violations = new ArrayList<>();

    private OutcomeCheck(Invocation invocation, FaultConditions conditions) {
        this.invocation = invocation;
        this.conditions = conditions;
    }

    static List<Violation> of(Invocation invocation, FaultConditions conditions) {
        var check = new OutcomeCheck(invocation, conditions);
        invocation.acceptance().ifPresent(check::checkAcceptance);
        invocation.ending().ifPresent(check::checkEnding);
        check.checkConflicts();
        return check.violations;
    }

    /**
     * For how long, with a majority reachable, an accepted invocation is known to have gone without an outcome that a
     * fit node could tell. A look-up that fails counts only for the stretch with a majority in which it falls, since the
     * invocation may have ended unseen in an earlier one.
     */
    static Duration waited(Invocation invocation, FaultConditions conditions) {
        Optional<Call> acceptance = invocation.acceptance();
        if (acceptance.isEmpty()) {
            return Duration.ZERO;
        }
        long ended = invocation.life().end();
        long accepted = acceptance.get().span().end();
        long unanswered = 0;
        var failedLookUps = new ArrayList<Long>();
        for (Call call : invocation.calls()) {
            Span span = call.span();
            if (span.start() >= ended) {
                break;
            }
            boolean waiting = call.request() instanceof Invoke send && !send.async();
            if (waiting && says(call, Standing::accepted) && conditions.wasFit(call.node(), span)) {
                accepted = Math.min(accepted, span.start() + ACCEPTING_MICROS);
                unanswered = Math.max(unanswered, Math.min(span.end(), ended));
            } else if (says(call, standing -> standing.state().equals("pending"))) {
                unanswered = Math.max(unanswered, span.start());
            } else if (call.request() instanceof Find
                    && !says(call, Standing::ended)
                    && conditions.wasFit(call.node(), span)) {
                failedLookUps.add(span.start());
            }
        }
        MajorityTimeline majority = conditions.reachable();
        Set<String> keys = invocation.keysOfOutcome();
        Duration longest = majority.longestWithin(new Span(accepted, Math.max(accepted, unanswered)), keys);
        for (long asked : failedLookUps) {
            Duration last = majority.lastWithin(new Span(accepted, Math.max(accepted, asked)), keys);
            longest = Collections.max(List.of(longest, last));
        }
        return longest;
    }

    private void checkAcceptance(Call acceptance) {
        if (invocation.liveSends().allMatch(send -> acceptance.span().precedes(send.span()))) {
            broke(Promise.ONCE, "it was accepted, although every send until then was refused");
        }
        if (invocation.candidates().size() > 1 && invocation.sends().anyMatch(send -> says(send, Standing::accepted))) {
            broke(Promise.ONE_OUTCOME, "two different requests were accepted under its key");
        }
        after(acceptance, standing -> standing.status() == 404)
                .ifPresent(call -> broke(Promise.ONE_OUTCOME, call.node() + " denied it after it was accepted"));
        Duration waited = waited(invocation, conditions);
        if (invocation.ending().isEmpty()) {
            broke(Promise.ANSWER, "it was accepted and never ended");
        } else if (waited.compareTo(TIME_TO_OUTCOME) > 0) {
            broke(Promise.ANSWER, "it had no outcome after " + waited.toSeconds() + " s with a majority");
        }
    }

    private void checkEnding(Call ending) {
        var outcome = (Standing) ending.reply();
        for (Call call : invocation.calls()) {
            if (says(call, other -> other.ended() && !essence(other).equals(essence(outcome)))) {
                broke(Promise.ONE_OUTCOME, ending.node() + " and " + call.node() + " gave different outcomes");
            }
        }
        after(ending, standing -> standing.state().equals("pending"))
                .ifPresent(call -> broke(Promise.ONE_OUTCOME, call.node() + " called it pending after it had ended"));
        boolean valid = invocation.candidates().stream()
                .noneMatch(request -> request.script().meantToFail());
        String code = outcome.errorCode();
        boolean blamed = (!outcome.succeeded() && !mayThePlatformSay(code))
                || invocation.sends().anyMatch(send -> says(send, standing -> standing.status() == 422));
        if (!outcome.succeeded() && !mayThePlatformSay(code) && !SCRIPTED_FAILURES.contains(code)) {
            broke(Promise.RIGHT_RESULT, "it failed with a code that nothing accounts for: " + outcome.error());
        } else if (valid && blamed) {
            broke(Promise.RIGHT_RESULT, "a valid request failed without cause: " + outcome.error());
        }
    }

    private boolean mayThePlatformSay(String code) {
        Span life = invocation.life();
        return switch (code) {
            case "timed_out", "conflict", "too_many_attempts" -> true;
            case "disk_full" -> conditions.faultsIn(life).anyMatch(Fault::fillsADisk);
            default -> false;
        };
    }

    /** A 409 says that the key belongs to another request, so there must be one, and this one must never win. */
    private void checkConflicts() {
        invocation
                .sends()
                .filter(send -> says(send, standing -> standing.status() == 409))
                .map(send -> ((Invoke) send.request()).script())
                .filter(script -> invocation.candidates().stream()
                        .allMatch(candidate -> candidate.script().equals(script)))
                .findFirst()
                .ifPresent(script -> broke(Promise.ONE_OUTCOME, script.author() + " got 409 without a rival that won"));
    }

    private Optional<Call> after(Call earlier, Predicate<Standing> claim) {
        return invocation.calls().stream()
                .filter(call -> earlier.span().precedes(call.span()) && says(call, claim))
                .findFirst();
    }

    private static List<Object> essence(Standing outcome) {
        return List.of(outcome.state(), outcome.result(), outcome.writes(), outcome.error(), outcome.functionVersion());
    }

    private void broke(Promise promise, String what) {
        violations.add(invocation.breaks(promise, what));
    }
}
