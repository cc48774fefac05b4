package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Request;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * How much a campaign did.
 *
 * @param calls HTTP exchanges under load, resends and look-ups included
 * @param objectRequests those that got a definite answer, of all that reached a node
 * @param offered valid invocations that succeeded, of all that were sent
 * @param accepted the same, of those that were accepted
 * @param withMajority the same, of those during whose whole life their shards had a majority
 * @param longestToOutcome from an invocation's first send until the client that followed it had the outcome, through outages, refusals and its own timeouts
 * @param longestWithMajority that an accepted invocation was seen without an outcome while a majority was reachable
 */
public record CampaignCounts(
        int calls,
        int faults,
        Share objectRequests,
        Share offered,
        Share accepted,
        Share withMajority,
        Duration longestToOutcome,
        Duration longestWithMajority) {

    /** A client that is following an invocation asks again sooner than this. */
    private static final long LONGEST_PAUSE_MICROS = 2_000_000;

    public record Share(long good, long all) {
        static <T> Share of(List<T> all, Predicate<T> good) {
            return new Share(all.stream().filter(good).count(), all.size());
        }

        boolean reaches(double fraction) {
            return good > 0 && good >= fraction * (double) all;
        }

        @Override
        public String toString() {
            return "%,d of %,d (%.2f%%)".formatted(good, all, 100.0 * (double) good / (double) Math.max(1, all));
        }
    }

    static CampaignCounts of(List<Call> load, int faults, List<Invocation> invocations, FaultConditions conditions) {
        List<Call> objectRequests = load.stream()
                .filter(call -> !(call.request() instanceof Request.Invoke || call.request() instanceof Request.Find))
                .filter(call -> !(call.reply() instanceof Reply.NeverSent))
                .toList();
        List<Invocation> offered =
                invocations.stream().filter(Invocation::isValid).toList();
        List<Invocation> accepted = offered.stream()
                .filter(invocation -> invocation.acceptance().isPresent())
                .toList();
        List<Invocation> followed =
                invocations.stream().filter(CampaignCounts::wasFollowed).toList();
        return new CampaignCounts(
                load.size(),
                faults,
                Share.of(objectRequests, CampaignCounts::isDefinite),
                Share.of(offered, CampaignCounts::succeeded),
                Share.of(accepted, CampaignCounts::succeeded),
                Share.of(acceptedWithMajority(invocations, conditions), CampaignCounts::succeeded),
                followed.stream()
                        .map(invocation -> invocation.life().length())
                        .max(Comparator.naturalOrder())
                        .orElse(Duration.ZERO),
                invocations.stream()
                        .map(invocation -> OutcomeCheck.waited(invocation, conditions))
                        .max(Comparator.naturalOrder())
                        .orElse(Duration.ZERO));
    }

    /** The valid, accepted invocations that no fault gives a reason to fail. */
    static List<Invocation> acceptedWithMajority(List<Invocation> invocations, FaultConditions conditions) {
        var inFlight = new CommitsInFlight(invocations, conditions);
        return invocations.stream()
                .filter(invocation ->
                        invocation.isValid() && invocation.acceptance().isPresent())
                .filter(invocation -> conditions.healthy().heldThroughout(invocation.life(), invocation.keys()))
                .filter(invocation -> succeeded(invocation)
                        || !inFlight.mayBlock(invocation.keys(), invocation.life(), conditions.reachable()))
                .toList();
    }

    /** Some clients walk away on purpose, and their outcomes are learned only much later. */
    private static boolean wasFollowed(Invocation invocation) {
        long heard = invocation.calls().getFirst().span().start();
        for (Call call : invocation.calls()) {
            if (call.span().start() > invocation.life().end()) {
                break;
            }
            if (call.span().start() - heard > LONGEST_PAUSE_MICROS) {
                return false;
            }
            heard = Math.max(heard, call.span().end());
        }
        return invocation.ending().isPresent();
    }

    static boolean succeeded(Invocation invocation) {
        return invocation.outcome().filter(Standing::succeeded).isPresent();
    }

    private static boolean isDefinite(Call call) {
        return switch (call.reply()) {
            case Reply.Problem(int status, String _) -> status == 404 || status == 409 || status == 412;
            case Reply.Silence _ -> false;
            default -> true;
        };
    }
}
