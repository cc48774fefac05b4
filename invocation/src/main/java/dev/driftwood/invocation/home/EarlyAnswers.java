package dev.driftwood.invocation.home;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.CommitRound;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.store.object.WriteResult;
import java.time.Duration;
import java.util.Optional;

/**
 * Lets a call that writes one key away from its home be answered after two log entries: the plan, and the write. Its Finish
 * shares home's next entry.
 *
 * <p><b>Why that is safe.</b> The plan holds the ending, and once the write is made home can only finish the transaction. So the coordinator
 * knows the record that home will have. Until home has it, nobody must be told that the call is pending. The plan therefore marks its
 * transaction, and whoever finds such a transaction waits for it to end. A coordinator whose write gets no answer removes the mark.
 */
public record EarlyAnswers(HomeClient homes, MonotonicClock clock) {
    /** About the time of one log entry. */
    private static final Duration FIRST_PAUSE = Duration.ofMillis(5);

    /** What Finish will record, as far as a client sees it. */
    public static Entry outcomeOf(
            InvocationNumber number,
            Request request,
            Verdict plan,
            CommitRound transaction,
            WriteResult.Written write) {
        return Entry.newBuilder()
                .setSeries(number.series())
                .setSequence(number.sequence())
                .setRequest(request.toBuilder().clearArguments())
                .setAttempts(plan.getAttempts())
                .setEnding(transaction.getEnding())
                .addAllWrites(CommitLedger.reported(transaction.getKeys(0), write.version(), write.size())
                        .toList())
                .build();
    }

    /** For the transaction's coordinator, which must then never answer. */
    public void renounce(InvocationNumber number, int transaction) throws HomeUnreachable {
        var _ = homes.propose(number, Command.newBuilder().setUnansweredRound(transaction));
    }

    /** The entry as it may be shown to anybody but the client whose send was accepted. */
    public Entry settled(Entry found, Duration timeLeft) throws HomeUnreachable {
        Deadline deadline = Deadline.after(clock, timeLeft).atMost(InvocationDeadline.CALL_PATIENCE);
        Optional<Entry> entry = Optional.of(found);
        for (Duration pause = FIRST_PAUSE;
                entry.isEmpty() || entry.get().getRound().getIsAnsweredAtWrite();
                pause = pause.multipliedBy(3).dividedBy(2)) {
            if (!deadline.pause(pause)) {
                throw new HomeUnreachable(
                        true, new NotApplied("it has yet to learn whether the call's write was made"));
            }
            try {
                if (pause.equals(FIRST_PAUSE)) {
                    homes.hurry(found.getRequest().getId(), deadline);
                }
                entry = homes.find(found.getRequest().getId());
            } catch (HomeUnreachable _) {
                // The id has been accepted, so this must not pass for a refusal.
            }
        }
        return entry.get();
    }
}
