package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.commit.CommitCoordinator;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import java.util.Optional;

/** What an attempt pays for once its run has ended, and what becomes of it if this node has no memory for it. */
record AttemptMemory(Attempt attempt) {
    /** The most that a character takes, in a string or in UTF-8. */
    private static final long BYTES_FOR_A_CHAR = 3;

    /** Such an outcome is small beside its attempt's thread, and is never dropped. */
    private static final int UNCHARGED_BYTES = 12 << 10;

    /** Call it on the thread that made the step, so that outcomes cannot pile up unpaid. One that finds no room is dropped. */
    Step payFor(Step step) {
        long bytes = step instanceof Step.Finished end ? bytesOf(end.outcome()) : 0;
        boolean isPaid = attempt.lodger()
                .map(lease -> lease.tryHoldOutcome(bytes > UNCHARGED_BYTES ? bytes : 0))
                .orElse(true);
        return isPaid ? step : Step.Abandoned.OUT_OF_BUDGET;
    }

    void giveWayWhileRefusable() {
        attempt.lodger().ifPresent(lease -> lease.refusableWhile(this::mayBeRefused));
    }

    /** Has its send refused, if it still can be, rather than be accepted by a node that is short of memory. */
    void refuseIfShort() {
        if (mayBeRefused()
                && attempt.lodger()
                        .filter(lease -> lease.wasEvicted() || lease.holdsOneOfTooManyOutcomes())
                        .isPresent()) {
            throw new ShardUnavailable(CommitCoordinator.HELD_BACK);
        }
    }

    /** For an attempt that has had to stop. The first may have met a smaller node than its home, which starts all later ones. */
    void failIfItCanNeverFit() throws PermanentFailureException {
        Optional<GuestMemoryLease.Excess> excess = attempt.lodger().flatMap(GuestMemoryLease::excess);
        if (excess.isPresent() && attempt.isRetry()) {
            throw PermanentFailureException.tooLargeForNode(excess.get());
        }
    }

    private boolean mayBeRefused() {
        return attempt.task().isEmpty() && attempt.mayBeRefused();
    }

    private static long bytesOf(Outcome outcome) {
        return BYTES_FOR_A_CHAR * outcome.stderr().length()
                + switch (outcome) {
                    case Outcome.Succeeded(var stdout, var _) -> BYTES_FOR_A_CHAR * stdout.length();
                    case Outcome.Returned(var result, var stdout, var _) -> (long) result.size() + stdout.size();
                    case Outcome.Failed(var code, var message, var _) ->
                        BYTES_FOR_A_CHAR * (code.length() + message.length());
                };
    }
}
