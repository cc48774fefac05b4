package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Request;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What can be told from one reply alone. Every request of the workload is well formed. */
final class ReplyCheck {
    /** The promised 10 s, and 2 s for the client's own delays on a busy host. */
    private static final Duration TIME_TO_REPLY = Duration.ofSeconds(12);

    private static final Map<String, Set<Integer>> STATUSES_OF_STATE = Map.of(
            "succeeded", Set.of(200),
            "failed", Set.of(422, 500),
            "pending", Set.of(202),
            "refused", Set.of(409, 429, 503),
            "unknown", Set.of(504));
    private static final Set<Integer> STATUSES_WITHOUT_RECORD = Set.of(404, 429, 503, 504);
    private static final Set<Integer> OBJECT_PROBLEMS = Set.of(404, 412, 429, 503, 504, 507);
    private static final Set<Integer> REBUFFS = Set.of(401, 403, 429, 503, 504);

    /** The time in which holders take a large body does not count, and a client cannot tell how long that was. */
    private static final long LARGEST_TIMED_BODY = 4 << 20;

    private ReplyCheck() {}

    static Optional<Violation> of(Call call, FaultConditions conditions) {
        if (call.reply() instanceof Reply.Found found && found.flaw() != null) {
            return broken(Promise.RIGHT_RESULT, call, "served a wrong output: " + found.flaw());
        }
        if (!isDocumented(call)) {
            return broken(Promise.EXPLICIT, call, "gave a reply that no document allows: " + call.reply());
        }
        if (conditions.faultsOn(call.node(), call.span()).anyMatch(Fault::stopsProcesses)) {
            return Optional.empty();
        }
        if (call.reply() instanceof Reply.Silence silence && !silence.isTheClientsChoice()) {
            return broken(Promise.EXPLICIT, call, "dropped the connection: " + silence.why());
        }
        if (isSmallObjectRequest(call) && call.span().length().compareTo(TIME_TO_REPLY) > 0) {
            return broken(Promise.EXPLICIT, call, "took " + call.span().length().toSeconds() + " s: " + call.reply());
        }
        return Optional.empty();
    }

    private static boolean isDocumented(Call call) {
        return switch (call.reply()) {
            case Standing standing
            when call.request() instanceof Request.Find ->
                standing.accepted() ? standing.status() == 200 : STATUSES_WITHOUT_RECORD.contains(standing.status());
            case Standing standing ->
                STATUSES_OF_STATE.getOrDefault(standing.state(), Set.of()).contains(standing.status());
            case Reply.Problem problem
            when call.request() instanceof Request.Trespass -> REBUFFS.contains(problem.status());
            case Reply.Problem problem
            when call.request() instanceof Request.Deploy && problem.status() == DeploymentCheck.OVERTAKEN -> true;
            case Reply.Problem problem
            when call.request() instanceof Request.DeleteBucket && problem.status() == 409 -> true;
            case Reply.Problem problem -> OBJECT_PROBLEMS.contains(problem.status());
            default -> true;
        };
    }

    /** Only for these is the time to a reply promised. */
    static boolean isSmallObjectRequest(Call call) {
        Request request = call.request();
        return (request instanceof Request.Put put && put.content().size() <= LARGEST_TIMED_BODY)
                || request instanceof Request.Get
                || request instanceof Request.Delete;
    }

    private static Optional<Violation> broken(Promise promise, Call call, String what) {
        return Optional.of(new Violation(promise, call.request().subject(), call.span(), call.node() + " " + what));
    }
}
