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
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.object.ObjectName;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Carries on from where a coordinator has stopped. Anyone may do this, or do it again, also beside a coordinator that lives. */
public record TransactionRecovery(HomeClient homes, Commits commits, MonotonicClock clock) {

    /** Returns the ended entry, unless a new transaction is in the way. It has succeeded if a transaction had taken effect. */
    Optional<Entry> giveUp(UnfinishedInvocation invocation, Fault fault) throws HomeUnreachable {

        return invocation.isBound()
                ? resolve(invocation, () -> Optional.of(fault))
                : endedIn(homes.giveUp(invocation.number(), failureWith(fault)));
    }

    /** Records which of its transaction's keys it waits for. Its trigger, if it has one, may then begin another event in its place. */
    void noteBlocked(UnfinishedInvocation invocation, Predicate<KeyHash> isUnavailable) throws HomeUnreachable {
        Optional<ObjectName> awaited = homes.findUnfinished(invocation.id(), invocation.number()).stream()
                .flatMap(entry -> CommitLedger.namesOf(entry.getRound()).stream())
                .filter(name -> isUnavailable.test(name.hash()))
                .findFirst();
        if (awaited.isPresent()) {
            homes.block(invocation.number(), HomeClient.blockedAt(awaited.get()));
        }
    }

    /**
     * Finishes the invocation if its transaction has taken effect. Returns the entry if it has ended.
     *
     * @param ifBarred gives the fault with which it otherwise fails, or nothing if only the transaction is to be aborted
     */
    Optional<Entry> resolve(UnfinishedInvocation invocation, Supplier<Optional<Fault>> ifBarred)
            throws HomeUnreachable {
        Optional<Entry> bound =
                homes.findUnfinished(invocation.id(), invocation.number()).filter(CommitLedger::isBound);
        if (bound.isEmpty()) {
            return Optional.empty();
        }
        CommitRound planned = bound.get().getRound();
        Transaction transaction = CommitLedger.lastTransactionOf(bound.get());
        List<ObjectName> names = CommitLedger.namesOf(planned);
        Deadline deadline = homes.stepDeadline(invocation.boundTo());
        if (planned.getPhase() == CommitRound.Phase.COMMITTED) {
            return endedIn(homes.finish(transaction, planned, commits.apply(transaction, names, deadline)));
        }
        ObjectName deciding = CommitLedger.decidingKeyOf(planned);
        var made = commits.settleTransaction(transaction, deciding, names, 0, deadline);
        if (made.isPresent()) {
            return endedIn(
                    homes.finish(transaction, planned, commits.applyBeside(transaction, made.get(), names, deadline)));
        }
        Optional<Fault> fault = ifBarred.get();
        return endedIn(
                fault.isPresent()
                        ? homes.giveUp(
                                invocation.number(), failureWith(fault.get()).setBarredRound(transaction.number()))
                        : homes.abort(transaction, true, Optional.empty()));
    }

    private static Command.End.Builder failureWith(Fault fault) {
        return Command.End.newBuilder().setEnding(Ending.newBuilder().setFault(fault));
    }

    private static Optional<Entry> endedIn(Verdict verdict) {
        return Optional.of(verdict.getEntry()).filter(Entry::hasEnding);
    }
}
