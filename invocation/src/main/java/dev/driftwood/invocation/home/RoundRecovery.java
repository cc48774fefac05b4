package dev.driftwood.invocation.home;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.CommitRound;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.commit.Commits;
import dev.driftwood.store.commit.Round;
import dev.driftwood.store.object.ObjectName;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Carries on from where a coordinator has stopped. Anyone may do this, or do it again, also beside a coordinator that lives. */
public record RoundRecovery(HomeClient homes, Commits commits, MonotonicClock clock) {
    /** Finishes the invocation if its round has taken effect, and otherwise aborts that round. Returns the entry if it has ended. */
    Optional<Entry> resolve(UnfinishedInvocation invocation) throws HomeUnreachable {
        return resolve(invocation, Optional.empty());
    }

    /** Returns the ended entry, unless a new round is in the way. It has succeeded if a round had taken effect. */
    Optional<Entry> giveUp(UnfinishedInvocation invocation, Fault fault) throws HomeUnreachable {
        var end = Command.End.newBuilder().setEnding(Ending.newBuilder().setFault(fault));
        return invocation.isBound()
                ? resolve(invocation, Optional.of(end))
                : endedIn(homes.giveUp(invocation.number(), end));
    }

    /** Records which of its round's keys it waits for. Its trigger, if it has one, may then begin another event in its place. */
    void noteBlocked(UnfinishedInvocation invocation, Predicate<KeyHash> isUnavailable) throws HomeUnreachable {
        Optional<ObjectName> awaited = homes.findUnfinished(invocation.id(), invocation.number()).stream()
                .flatMap(entry -> CommitLedger.namesOf(entry.getRound()).stream())
                .filter(name -> isUnavailable.test(name.hash()))
                .findFirst();
        if (awaited.isPresent()) {
            homes.block(invocation.number(), HomeClient.blockedAt(awaited.get()));
        }
    }

    private Optional<Entry> resolve(UnfinishedInvocation invocation, Optional<Command.End.Builder> ifBarred)
            throws HomeUnreachable {
        Optional<Entry> bound =
                homes.findUnfinished(invocation.id(), invocation.number()).filter(CommitLedger::isBound);
        if (bound.isEmpty()) {
            return Optional.empty();
        }
        CommitRound planned = bound.get().getRound();
        Round round = CommitLedger.lastRoundOf(bound.get());
        List<ObjectName> names = CommitLedger.namesOf(planned);
        Deadline deadline = Deadline.after(clock, InvocationDeadline.SLOWEST_COMMIT);
        if (planned.getPhase() == CommitRound.Phase.COMMITTED) {
            return endedIn(homes.finish(round, planned, commits.apply(round, names, deadline)));
        }
        ObjectName deciding = CommitLedger.decidingKeyOf(planned);
        var made = commits.settleRound(round, deciding, names, 0, deadline);
        if (made.isPresent()) {
            return endedIn(homes.finish(round, planned, commits.applyBeside(round, made.get(), names, deadline)));
        }
        return endedIn(
                ifBarred.isPresent()
                        ? homes.giveUp(invocation.number(), ifBarred.get().setBarredRound(round.number()))
                        : homes.abort(round, true, Optional.empty()));
    }

    private static Optional<Entry> endedIn(Verdict verdict) {
        return Optional.of(verdict.getEntry()).filter(Entry::hasEnding);
    }
}
