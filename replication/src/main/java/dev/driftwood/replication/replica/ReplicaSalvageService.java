package dev.driftwood.replication.replica;

import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FileTree;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.RaftLogFolder;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.ratis.RevivalSteps;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.OutOfSpaceException;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.StateFolder;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.EntriesRequest;
import dev.driftwood.replication.wire.Loan;
import dev.driftwood.replication.wire.Rows;
import dev.driftwood.replication.wire.RowsRequest;
import dev.driftwood.replication.wire.StoredEntries;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Gives damaged replicas, this node's own included, what can still be read here: see {@link LogRepair} and {@link StateRepair}.
 * It works on files, so the replica here need not run, and it changes none of them. One thread does all of the work.
 */
final class ReplicaSalvageService implements AutoCloseable {
    static final Rpc<EntriesRequest, StoredEntries> ENTRIES =
            Rpc.of("mending.entries", TrafficClass.BULK, EntriesRequest.parser(), StoredEntries.parser());
    static final Rpc<Loan, Applied> BORROW =
            Rpc.of("mending.borrow", TrafficClass.BULK, Loan.parser(), Applied.parser());
    static final Rpc<RowsRequest, Rows> ROWS =
            Rpc.of("mending.rows", TrafficClass.BULK, RowsRequest.parser(), Rows.parser());
    static final Rpc<Loan, Empty> GIVE_BACK =
            Rpc.of("mending.give-back", TrafficClass.BULK, Loan.parser(), Empty.parser());

    private static final Duration ABANDONED_AFTER = Duration.ofHours(1);

    private final ReplicaHost host;
    private final Path scratch;
    private final MonotonicClock clock;
    private final Map<Loan, Deadline> loans = new ConcurrentHashMap<>();
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("copy-lending").daemon().factory());

    @FunctionalInterface
    private interface Work<T> {
        T run() throws IOException, NotApplied;
    }

    ReplicaSalvageService(ReplicaHost host, Path scratch, MonotonicClock clock) {
        this.host = host;
        this.scratch = scratch;
        this.clock = clock;
    }

    void serve() {
        host.transport()
                .serveAsync(
                        ENTRIES,
                        (request, _) ->
                                inTurn(() -> folderOf(request.getGroup()).log().entriesFor(request)));
        host.transport().serveAsync(BORROW, (loan, _) -> inTurn(() -> lend(loan)));
        host.transport().serveAsync(ROWS, (request, _) -> inTurn(() -> rowsFor(request)));
        host.transport().serveAsync(GIVE_BACK, (loan, _) -> inTurn(() -> delete(loan)));
    }

    void deleteAbandonedCopies() {
        loans.forEach((loan, end) -> {
            if (end.hasPassed() && loans.remove(loan, end)) {
                var _ = inTurn(() -> delete(loan));
            }
        });
    }

    @Override
    public void close() {
        thread.close();
    }

    private Applied lend(Loan loan) throws IOException, NotApplied {
        loans.put(loan, Deadline.after(clock, ABANDONED_AFTER));
        folderOf(loan.getGroup()).stateIn(host.memory()).copyTo(copyFor(loan).path());
        return copyFor(loan).appliedDespiteDamage();
    }

    private Rows rowsFor(RowsRequest request) throws IOException, NotApplied {
        if (loans.replace(request.getLoan(), Deadline.after(clock, ABANDONED_AFTER)) == null) {
            throw new NotApplied("there is no such copy");
        }
        StateFolder copy = copyFor(request.getLoan());
        Applied reached = copy.appliedDespiteDamage();
        if (reached.getIndex() < request.getAt().getIndex()) {
            reached = advance(copy, request.getAt());
        }
        if (!reached.equals(request.getAt())) {
            throw new NotApplied("this copy cannot be brought to that entry");
        }
        return copy.rowsFrom(request.getFirstKey());
    }

    private Applied advance(StateFolder copy, Applied target) throws IOException, NotApplied {
        RaftLogFolder log = folderOf(copy.group().value()).log();
        var holdsTarget = new AtomicBoolean();
        log.readEntries(
                target.getIndex(), target.getIndex(), entry -> holdsTarget.set(entry.getTerm() == target.getTerm()));
        if (!holdsTarget.get()) {
            throw new NotApplied("this log lacks that entry");
        }
        try (var state = ReplicaDatabase.despiteDamage(copy.group(), copy.path(), host.memory())) {
            log.readEntries(
                    state.applied().getIndex() + 1,
                    target.getIndex(),
                    entry -> RevivalSteps.apply(entry, state, host.machines()));
            return state.flush();
        }
    }

    private Empty delete(Loan loan) throws IOException {
        loans.remove(loan);
        FileTree.delete(copyFor(loan).path());
        return Empty.getDefaultInstance();
    }

    private ReplicaFolder folderOf(int group) throws NotApplied {
        if (!host.witnesses().isCleared(GroupId.of(group))) {
            throw new NotApplied("this disk has not been cleared");
        }
        return ReplicaFolder.in(host.identity().stateDir(), GroupId.of(group));
    }

    private StateFolder copyFor(Loan loan) {
        Path path = scratch.resolve(loan.getGroup() + "-" + Long.toHexString(loan.getId()));
        return new StateFolder(GroupId.of(loan.getGroup()), path, host.memory());
    }

    private <T> CompletableFuture<T> inTurn(Work<T> work) {
        try {
            return CompletableFuture.completedFuture(work).thenComposeAsync(ReplicaSalvageService::outcomeOf, thread);
        } catch (RejectedExecutionException _) {
            return CompletableFuture.failedFuture(new Refused("this node is stopping"));
        }
    }

    private static <T> CompletableFuture<T> outcomeOf(Work<T> work) {
        try {
            return CompletableFuture.completedFuture(work.run());
        } catch (IOException | NotApplied | DamagedReplicaException | OutOfSpaceException e) {
            return CompletableFuture.failedFuture(new Refused(e.toString()));
        }
    }
}
