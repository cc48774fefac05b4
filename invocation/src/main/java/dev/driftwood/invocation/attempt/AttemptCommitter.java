package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.overlay.KeyCommit;
import dev.driftwood.invocation.commit.CommitCoordinator;
import dev.driftwood.invocation.commit.CommitOutcome;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.tracing.PhaseTimes.Phase;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.object.ObjectName;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a run: commits its outcome together with its writes, unless something that it depends on has changed. */
public record AttemptCommitter(CommitCoordinator coordinator, StoreEffects store) {
    private static final Logger log = LoggerFactory.getLogger(AttemptCommitter.class);

    CommitOutcome commit(Attempt attempt, Outcome outcome)
            throws HomeUnreachable, PermanentFailureException, SupersededException {
        attempt.times().enter(Phase.COMMIT);
        List<KeyCommit> commits = attempt.overlay().commits(outcome);
        attempt.turns()
                .takeForCommit(SourceNotDeletedCheck.of(attempt, commits).addTo(withRivalsFirst(commits)), store);
        boolean needsItsShards =
                commits.stream().anyMatch(commit -> commit.content().isPresent())
                        || (outcome instanceof Outcome.Succeeded
                                && SourceNotDeletedCheck.of(attempt, commits).version() != 0);
        CommitOutcome decision = needsItsShards && commits.stream().noneMatch(KeyCommit::wasListedOtherwise)
                ? write(attempt, outcome, commits)
                : endWithoutWriting(attempt, outcome, commits);
        if (decision instanceof CommitOutcome.Conflict(var name)) {
            attempt.turns().noteLost(name.toString(), commits);
        }
        return decision;
    }

    private CommitOutcome write(Attempt attempt, Outcome outcome, List<KeyCommit> commits)
            throws HomeUnreachable, PermanentFailureException, SupersededException {
        try (var memory = new CommitMemory(attempt.lodger())) {
            return coordinator.commit(
                    attempt, attempt.ending(outcome), ChangeSetBuilder.of(attempt, commits, store, memory));
        } catch (CommitMemory.NoRoom _) {
            var memory = new AttemptMemory(attempt);
            memory.failIfItCanNeverFit();
            memory.refuseIfShort();
            throw new SupersededException("this node has no memory for the metadata that it writes");
        }
    }

    /** The keys that it has read stay first, in the order in which it wrote them. */
    private List<KeyCommit> withRivalsFirst(List<KeyCommit> commits) {
        Map<Boolean, List<KeyCommit>> unread = commits.stream()
                .filter(commit -> commit.expected().isEmpty())
                .sorted(Comparator.comparing(KeyCommit::key))
                .collect(Collectors.partitioningBy(commit -> coordinator.hasGivenWayAt(commit.key())));
        return Stream.concat(
                        commits.stream().filter(commit -> commit.expected().isPresent()),
                        Stream.of(true, false).flatMap(has -> unread.getOrDefault(has, List.of()).stream()))
                .toList();
    }

    void noteLongWait(Attempt attempt, String key) {
        try {
            if (attempt.isAccepted()) {
                coordinator.noteContested(attempt, ObjectName.parse(key));
            }
        } catch (HomeUnreachable _) {
            // Home needs it only for the message of a failure, and is told again if the wait goes on.
        }
    }

    /** An attempt that has moved has to ask home for its arguments. Any other can run again, and still be refused. */
    Request wholeRequestOf(Attempt attempt) throws HomeUnreachable, SupersededException {
        return attempt.request().getArguments().isEmpty()
                ? coordinator.requestOf(attempt).orElseThrow(() -> new SupersededException("its invocation is over"))
                : attempt.request();
    }

    private CommitOutcome endWithoutWriting(Attempt attempt, Outcome outcome, List<KeyCommit> checks)
            throws HomeUnreachable {
        attempt.turns().requireNoPredictionAtTheEnd();
        // The keys come second, so that they are known to have been unchanged at the listings' moment.
        var inputs = new AttemptReadSet(attempt, checks, store);
        if (inputs.checksListings() && inputs.haveListingsChanged(Optional.empty())) {
            return new CommitOutcome.Conflict(
                    ObjectName.parse(attempt.overlay().lock().orElseThrow()));
        }
        Optional<KeyCommit> outdated = checks.stream()
                .filter(KeyCommit::wasListedOtherwise)
                .findFirst()
                .or(() -> checks.stream()
                        .filter(check -> check.isOutdatedBy(store.lookUp(check.key())))
                        .findFirst());
        if (outdated.isPresent()) {
            return new CommitOutcome.Conflict(ObjectName.parse(outdated.get().key()));
        }
        if (outcome instanceof Outcome.Failed failed) {
            // The function chose its code, and must not be able to forge a line of the log with it.
            log.info("The function failed: {}", failed.code().replaceAll("\\p{Cntrl}", " "));
        }
        return coordinator.commit(attempt, attempt.ending(outcome), ChangeSet.of(attempt.ownChanges()));
    }
}
