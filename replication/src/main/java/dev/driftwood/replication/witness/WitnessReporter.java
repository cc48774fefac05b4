package dev.driftwood.replication.witness;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.wire.Ledger;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.Testimony;
import dev.driftwood.replication.witness.ReplicaPromises.Promise;
import dev.driftwood.replication.witness.WitnessRounds.Round;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a disk tells its witnesses what it has promised. A round begins as soon as a promise needs one and the last is
 * confirmed, or after the gap that the promise allows, so promises that are made meanwhile share it. About once a second a round
 * also raises the counter in the ledger. Thread-safe, and its lock is never held across a write.
 */
final class WitnessReporter implements WitnessRounds.Owner {
    static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
    static final Duration BUSY_INTERVAL = Duration.ofMillis(200);

    private final WitnessEnvironment node;
    private final BootRecord boot;
    private final DiskGenerationFile ledger;
    private final WitnessRounds rounds;
    private final WitnessMembership members;
    private final BooleanSupplier isNeeded;
    private final ReplicaPromises promises = new ReplicaPromises();

    private volatile boolean hasNews;

    private boolean isStarted;
    private boolean isCleared;
    private boolean isPreparing;
    private boolean isWritingLedger;

    private long wantedRound;
    private long postponedRound;
    private long lastLedgerAt;
    private @Nullable Long nextLedgerAt;

    WitnessReporter(
            WitnessEnvironment node,
            Ledger saved,
            BootRecord boot,
            PeerProgressCache peers,
            Supplier<Set<NodeId>> goneForGood,
            BooleanSupplier isNeeded) {
        this.node = node;
        this.boot = boot;

        this.isNeeded = isNeeded;
        ledger = new DiskGenerationFile(node, saved);
        rounds = new WitnessRounds(node, this, ledger, saved, peers, goneForGood);
        members = rounds.members();
        lastLedgerAt = node.nanoTime() - IDLE_INTERVAL.toNanos();
    }

    /** Call it before any round. */
    void beginGeneration(Runnable onSynced) {
        WitnessConfiguration witnesses;
        synchronized (this) {
            witnesses = members.next();
        }
        ledger.beginGeneration(witnesses, onSynced);
    }

    /**
     * Starts the rounds of a disk that has not been cleared as a whole. Its counter and its witnesses stay as they were
     * found, since those who have yet to answer must judge it by them.
     */
    synchronized void startUncleared() {
        isStarted = true;
        scheduleLedgerRound();
    }

    /** @param earlier what earlier processes promised, which this one carries on */
    synchronized void start(Collection<Progress> earlier) {
        earlier.forEach(promised -> promise(promised, Duration.ZERO));
        isCleared = true;
        startUncleared();
    }

    long counter() {
        return ledger.counter();
    }

    long generation() {
        return ledger.generation();
    }

    synchronized WitnessQuorum witnesses() {
        return members.next().current();
    }

    synchronized List<NodeId> confirmedWitnesses() {
        return members.next().outgoing().isEmpty() ? members.next().current().present() : List.of();
    }

    /** Returns the round that must be confirmed before anybody may rely on it. */
    synchronized long promise(Progress synced, Duration roundGap) {
        long round = promises.add(synced, rounds.last() + 1);
        Duration wait = rounds.leftOf(roundGap);
        if (wait.isZero()) {
            want(round);
        } else if (round > Math.max(rounds.last(), Math.max(wantedRound, postponedRound))) {
            postponedRound = round;
            node.schedule(wait, () -> want(round));
        }
        return round;
    }

    private synchronized void want(long round) {
        wantedRound = Math.max(wantedRound, round);
        beginWantedRound();
    }

    synchronized void tellLater(Progress synced) {
        var _ = promises.add(synced, rounds.last() + 1);
    }

    synchronized LogPosition heldBy(int group) {
        return promises.heldBy(group);
    }

    long confirmedRound() {
        return rounds.confirmed();
    }

    CompletableFuture<Void> nextConfirmation() {
        return rounds.nextConfirmation();
    }

    boolean isVouchedFor() {
        return rounds.lease().nanosLeft() > 0;
    }

    synchronized boolean isWriteQuorum(Set<NodeId> nodes) {
        return members.next().isWriteQuorum(nodes::contains, members.excused());
    }

    synchronized Optional<WitnessWait> waitingFor() {
        List<NodeId> silent = isVouchedFor() ? List.of() : members.missed(rounds.last());
        return silent.isEmpty() ? Optional.empty() : Optional.of(new WitnessWait(false, silent));
    }

    @Override
    public boolean needsWitnesses() {
        return isNeeded.getAsBoolean();
    }

    @Override
    public void reportSoon() {
        if (!hasNews) {
            hasNews = true;
            scheduleLedgerRound();
        }
    }

    /** Gives up on the present witnesses, on an operator's word. */
    synchronized void abandonWitnesses() {
        members.abandon();
        rounds.abandon();
        scheduleLedgerRound();
    }

    /** Lets a disk that has given up on its witnesses go without any, until one of its present candidates answers. */
    synchronized void dispenseWithCandidates() {
        members.dispenseWithCandidates();
    }

    /**
     * A round that only carries promises needs no write here, since each promise is on the disk already. One that runs beside
     * a write of the ledger counts as having begun with it, so that a ledger which has stalled still ends the lease.
     */
    @Override
    public void beginWantedRound() {
        if (wantedRound > rounds.last()
                && rounds.last() > 0
                && rounds.mayBeginAnother()
                && !isPreparing
                && !isLedgerRoundDue()) {
            isPreparing = true;
            var round =
                    new Round(rounds.last() + 1, isWritingLedger ? lastLedgerAt : node.nanoTime(), members.synced());
            node.schedule(Duration.ZERO, () -> announce(round));
        }
    }

    private boolean isLedgerRoundDue() {
        return nextLedgerAt != null && nextLedgerAt - node.nanoTime() <= 0;
    }

    private synchronized void scheduleLedgerRound() {
        if (!isStarted || isPreparing || isWritingLedger) {
            return;
        }
        long now = node.nanoTime();
        long wait = (hasNews || rounds.lease().isShort()) && needsWitnesses()
                ? 0
                : node.untilNextMultipleOf(IDLE_INTERVAL).toNanos();
        long due = now + Math.max(wait, lastLedgerAt + BUSY_INTERVAL.toNanos() - now);
        if (nextLedgerAt == null || due - nextLedgerAt < 0) {
            nextLedgerAt = due;
            node.schedule(Duration.ofNanos(due - now), () -> runLedgerRound(due));
        }
    }

    private void runLedgerRound(long due) {
        Round round;
        boolean writesLedger;
        boolean holdsRounds;
        synchronized (this) {
            if (nextLedgerAt == null || nextLedgerAt != due) {
                return;
            }
            nextLedgerAt = null;
            if (isPreparing) {
                // The round that is being announced schedules this one again.
                hasNews = true;
                return;
            }
            lastLedgerAt = node.nanoTime();
            if (!node.map().isFounded() || !needsWitnesses()) {
                scheduleLedgerRound();
                return;
            }
            hasNews = false;
            writesLedger = isCleared;
            if (writesLedger) {
                members.reconsider(isVouchedFor());
            }
            round = new Round(rounds.last() + 1, lastLedgerAt, members.next());
            // While the disk may name either of two sets of witnesses, no round must go to just one of them.
            holdsRounds = !writesLedger || !members.next().equals(members.synced());
            isPreparing = holdsRounds;
            isWritingLedger = writesLedger;
            beginWantedRound();
        }
        if (!writesLedger) {
            announce(round);
            return;
        }
        Map<Integer, Promise> left = promisesOfGroupsThatHaveLeft(node.replicas());
        ledger.syncNextCounter(
                round.configuration(),
                counter -> afterLedger(round, counter, left, holdsRounds).ifPresent(this::announce));
    }

    /**
     * From this counter on, witnesses can tell any copy that still has the replicas which have left.
     *
     * @return the round that is to tell of it, unless another is being announced
     */
    private synchronized Optional<Round> afterLedger(
            Round written, long counter, Map<Integer, Promise> left, boolean heldRounds) {
        isWritingLedger = false;
        ledger.show(counter);

        promises.forget(left);
        if (isPreparing && !heldRounds) {
            wantedRound = Math.max(wantedRound, rounds.last() + 1);
            return Optional.empty();
        }
        isPreparing = true;
        return Optional.of(new Round(rounds.last() + 1, written.beganAt(), written.configuration()));
    }

    private synchronized Map<Integer, Promise> promisesOfGroupsThatHaveLeft(List<Progress> running) {
        return promises.ofGroupsThatHaveLeft(running, node.map().groupsOn(node.self()), rounds.confirmed());
    }

    private void announce(Round round) {
        Testimony testimony = testify(round);
        if (testimony.getIsComplete()) {
            boot.noteRound(testimony);
        }
        send(round, testimony);
    }

    private synchronized Testimony testify(Round round) {
        return rounds.testify(round, promises);
    }

    private synchronized void send(Round round, Testimony testimony) {
        isPreparing = false;
        rounds.send(round, testimony);
        scheduleLedgerRound();
    }
}
