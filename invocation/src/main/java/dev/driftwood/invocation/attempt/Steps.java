package dev.driftwood.invocation.attempt;

import dev.driftwood.invocation.home.AbortProtocol;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.FinalWrite;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Intent;
import dev.driftwood.invocation.wire.Verdict;
import java.util.Optional;

/** Commits an attempt's steps at its home. If it started early, the first goes by its gateway, with the acceptance. */
public record Steps(HomeClient homes, WaitingGateways gateways, AbortProtocol closing) {
    /** Every resend of an id runs early, and its claim is copied at the gateway and at the home, though only one is accepted. */
    private static final int MAX_CLAIMED_ENDING_BYTES = 64 << 10;

    /** Returns once the intent is the next step of the invocation's history. */
    void intend(Attempt attempt, Intent intent) throws SupersededException, HomeUnreachable {
        if (!attempt.isAccepted() && claim(attempt, FirstStep.newBuilder().setIntent(intent))) {
            return;
        }
        Verdict verdict = homes.intend(attempt.number(), attempt.history().step(), intent);
        if (!verdict.getGranted()) {
            throw new SupersededException("its home has taken another step, or has given up");
        }
        attempt.history().learnMark(verdict.getMark());
    }

    /** What came of an attempt's last step. */
    sealed interface Finish {
        /** @param toAnnounce the ended entry, if its gateway has yet to hear of it */
        record Ended(Optional<Entry> toAnnounce) implements Finish {}

        /** It has not ended. Home has taken another step, could not apply the final write, or will release a lock first. */
        record Denied() implements Finish {}
    }

    Finish finish(Attempt attempt, Ending ending, Optional<FinalWrite> write)
            throws SupersededException, HomeUnreachable {
        FirstStep.Builder first = FirstStep.newBuilder();
        if (ending.getSerializedSize() <= MAX_CLAIMED_ENDING_BYTES) {
            first.setEnding(ending);
            write.ifPresent(first::setFinalWrite);
        }
        if (!attempt.isAccepted() && claim(attempt, first) && first.hasEnding()) {
            return new Finish.Ended(Optional.empty());
        }
        History history = attempt.history();
        Optional<Entry> ended =
                homes.finish(attempt.number(), history.step(), history.previousWriteVersion(), ending, write);
        return ended.isPresent() ? new Finish.Ended(ended) : new Finish.Denied();
    }

    Optional<Entry> giveUp(Attempt attempt, Fault fault) throws SupersededException, HomeUnreachable {
        if (!attempt.isAccepted()) {
            claim(attempt, FirstStep.newBuilder());
        }
        return closing.giveUp(attempt.number(), fault);
    }

    /** Has the send refused if it is not accepted yet. Otherwise home waits for the shard before it tries again. */
    void block(Attempt attempt, Blocked at) throws SupersededException, HomeUnreachable {
        Blocked blocked = at.toBuilder()
                .setCpuMicros(attempt.journey().cpuNanos() / 1000)
                .setFailedConditions(attempt.history().failedConditions())
                .build();
        if (!attempt.isAccepted()) {
            claim(attempt, FirstStep.newBuilder().setBlocked(blocked));
        }
        if (!at.getIsOverloaded()) {
            homes.block(attempt.number(), blocked);
        }
    }

    /** Returns whether the step was granted with the acceptance. */
    private boolean claim(Attempt attempt, FirstStep.Builder first) throws SupersededException {
        Acceptance acceptance = gateways.claim(attempt.request(), first.build())
                .filter(Acceptance::hasNumber)
                .orElseThrow(() -> new SupersededException("its gateway did not have this send accepted"));
        attempt.acceptedAs(InvocationNumber.of(acceptance.getNumber()));
        attempt.history().learnMark(acceptance.getMark());
        return acceptance.getTookStep();
    }
}
