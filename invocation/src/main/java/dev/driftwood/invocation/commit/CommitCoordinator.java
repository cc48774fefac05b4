package dev.driftwood.invocation.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.commit.PreparedChanges;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Ends an invocation for one of its attempts: with all of the run's changes, or with none. Thread-safe.
 *
 * <p>It keeps nothing that home's ledger lacks, so an attempt may stop at any point, and home's leader carries on from there.
 */
public final class CommitCoordinator {
    /** The names of the keys that a commit changes have to fit in one entry of home's log. */
    static final int MAX_NAMES_BYTES = 768 << 10;

    /** A commit that has to upload is given more time, as if it could be this slow. */
    private static final long SLOWEST_BYTES_A_SECOND = 4 << 20;

    private static final int RIVALS_KEYS_REMEMBERED = 1024;

    /** Has a send refused because this node is too busy for it. */
    public static final Blocked HELD_BACK =
            Blocked.newBuilder().setIsOverloaded(true).setWasHeldBack(true).build();

    private final HomeSteps steps;
    private final ObjectCalls store;
    private final ShardCircuitBreaker breaker;
    private final MonotonicClock clock;
    private final LongSupplier nonces;
    private final CommitAdmission admission = new CommitAdmission();
    private final Set<String> gaveWayAt = Collections.newSetFromMap(Caffeine.newBuilder()
            .maximumSize(RIVALS_KEYS_REMEMBERED)
            .executor(Runnable::run)
            .<String, Boolean>build()
            .asMap());

    /** @param nonces gives random numbers */
    public CommitCoordinator(
            HomeClient homes,
            WaitingGateways gateways,
            ObjectCalls store,
            ShardCircuitBreaker breaker,
            MonotonicClock clock,
            LongSupplier nonces,
            Executor background) {
        steps = new HomeSteps(homes, gateways, background);
        this.store = store;
        this.breaker = breaker;
        this.clock = clock;
        this.nonces = nonces;
    }

    /**
     * @param changes must be empty if the ending is a failure
     * @throws StoreException if a shard did not answer. The attempt should stop, and home finds out what became of the commit
     */
    public CommitOutcome commit(CommittingAttempt attempt, Ending ending, ChangeSet changes) throws HomeUnreachable {
        if (changes.changes().isEmpty()) {
            return end(attempt, ending);
        } else if (ending.hasFault()) {
            throw new IllegalArgumentException("a failure has no changes");
        } else if (namesBytesOf(changes) > MAX_NAMES_BYTES) {
            String why = "the names of the objects that it writes exceed " + MAX_NAMES_BYTES / 1024
                    + " KiB; split the work over several invocations";
            return end(attempt, RunTransaction.failed(ending, "history_limit", why, true));
        }
        Optional<Blocked> obstacle = unavailableShardOf(changes);
        if (obstacle.isPresent()) {
            return stop(attempt, obstacle.get());
        }
        try {
            return prepareAndCommit(attempt, ending, changes);
        } catch (StoreException.DiskFull full) {
            return end(attempt, RunTransaction.failed(ending, "disk_full", String.valueOf(full.getMessage()), false));
        } catch (StoreException.Unavailable | StoreException.OutcomeUnknown silence) {
            return stop(
                    attempt,
                    HomeClient.blockedAtAnotherShard(silence)
                            .or(() -> unavailableShardOf(changes))
                            .orElseThrow(() -> silence));
        }
    }

    /** Whether a transaction of this node has lately given way to another at the key. */
    public boolean hasGivenWayAt(String key) {
        return gaveWayAt.contains(key);
    }

    public CommitOutcome fail(CommittingAttempt attempt, Fault fault) throws HomeUnreachable {
        return end(attempt, Ending.newBuilder().setFault(fault).build());
    }

    /** Has the send refused if it is not accepted yet. Otherwise home waits for the shard before it tries again. */
    public void block(CommittingAttempt attempt, Blocked at) throws HomeUnreachable {
        steps.block(attempt, at);
    }

    /** Tells home which key an accepted attempt is queueing for, so that it can name that if the invocation's time runs out. */
    public void noteContested(CommittingAttempt attempt, ObjectName key) throws HomeUnreachable {
        var _ = steps.homes().propose(attempt.number(), Command.newBuilder().setContestedKey(key.toString()));
    }

    /** @throws StoreException if home does not answer */
    public void logEarlyRun(CommittingAttempt attempt) {
        try {
            steps.homes().logEarlyRun(attempt.request(), InvocationDeadline.CALL_PATIENCE);
        } catch (HomeUnreachable e) {
            throw new StoreException.Unavailable(String.valueOf(e.getMessage()), e);
        }
    }

    /** The request with its arguments, which an attempt leaves behind when it moves. It is empty if the attempt should stop. */
    public Optional<Request> requestOf(CommittingAttempt attempt) throws HomeUnreachable {
        return steps.wholeRequestOf(attempt);
    }

    private CommitOutcome prepareAndCommit(CommittingAttempt attempt, Ending ending, ChangeSet changes)
            throws HomeUnreachable {
        Duration patience = InvocationDeadline.CALL_PATIENCE.plusSeconds(bytesOf(changes) / SLOWEST_BYTES_A_SECOND);
        PreparedChanges prepared = store.commits().prepare(changes, Deadline.after(clock, patience));
        Optional<CommitAdmission.Permit> permit =
                admission.admit(prepared.shards(), changes.changes().size(), !attempt.mayBeRefused());
        if (permit.isEmpty()) {
            return stop(attempt, HELD_BACK);
        }
        try (var _ = permit.get()) {
            return inItsTurn(
                    attempt,
                    ending,
                    new RunTransaction(
                                    steps,
                                    store,
                                    clock,
                                    nonces,
                                    attempt,
                                    ending,
                                    changes,
                                    prepared,
                                    patience,
                                    gaveWayAt::add)::run);
        }
    }

    private CommitOutcome end(CommittingAttempt attempt, Ending ending) throws HomeUnreachable {
        return inItsTurn(
                attempt,
                ending,
                () -> HomeSteps.conclusionOf(steps.end(
                        attempt, Command.End.newBuilder().setEnding(ending).build())));
    }

    private interface Commit {
        CommitOutcome run() throws HomeUnreachable;
    }

    private CommitOutcome inItsTurn(CommittingAttempt attempt, Ending ending, Commit commit) throws HomeUnreachable {
        int bytes = ending.getSerializedSize();
        Optional<CommitAdmission.Permit> permit = admission.admitEnding(bytes, !attempt.mayBeRefused());
        if (permit.isEmpty()) {
            return stop(attempt, HELD_BACK);
        }
        try (var _ = permit.get()) {
            // It would keep its permit for all of its patience, while endings for other homes wait.
            if (bytes > CommitAdmission.SMALL_ENDING_BYTES
                    && breaker.isOpen(InvocationIds.homeOf(attempt.request().getId()))) {
                throw new StoreException.Unavailable("its home is unavailable", null);
            }
            return commit.run();
        }
    }

    private CommitOutcome stop(CommittingAttempt attempt, Blocked at) throws HomeUnreachable {
        steps.block(attempt, at);
        return new CommitOutcome.Stopped(
                at.getIsOverloaded()
                        ? "too many large commits are waiting on this node"
                        : "the shard of " + at.getName() + " is unavailable");
    }

    private Optional<Blocked> unavailableShardOf(ChangeSet changes) {
        return changes.changes().stream()
                .map(Change::name)
                .filter(name -> !breaker.mayAnswer(name.hash()))
                .findFirst()
                .map(HomeClient::blockedAt);
    }

    private static long namesBytesOf(ChangeSet changes) {
        return changes.changes().stream()
                .filter(change -> !(change.edit() instanceof KeyEdit.None))
                .mapToLong(change -> change.name().toString().getBytes(UTF_8).length)
                .sum();
    }

    private static long bytesOf(ChangeSet changes) {
        return changes.changes().stream()
                .flatMap(change -> change.pieces().stream())
                .mapToLong(ContentPiece::size)
                .sum();
    }
}
