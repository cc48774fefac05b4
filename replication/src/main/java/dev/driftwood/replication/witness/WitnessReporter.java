package dev.driftwood.replication.witness;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.state.OutOfSpaceException;
import dev.driftwood.replication.wire.Ledger;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.Testimony;
import dev.driftwood.replication.wire.Witnessed;
import dev.driftwood.replication.witness.OwnPromises.Promise;
import dev.driftwood.replication.witness.WitnessRoundSender.Announcement;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rounds in which a disk tells its witnesses what it has promised, and holds the lease that they earn. A round
 * begins as soon as a promise needs one and the last is confirmed, so promises that are made meanwhile share it. About once
 * a second a round also raises the counter in the ledger. Thread-safe, and its lock is never held across a write.
 */
final class WitnessReporter {
    static final String LEDGER_FILE = "ledger";

    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration BUSY_INTERVAL = Duration.ofMillis(200);
    private static final Duration OVERDUE_AFTER = Duration.ofMillis(100);
    private static final int MOST_STAMPS = 64;

    /** While its rounds are on time, a disk never has less than this left of its lease. */
    private static final Duration USUAL_LEASE_LEFT =
            WitnessProtocol.LEASE.minus(IDLE_INTERVAL).minus(BUSY_INTERVAL);

    private static final Duration REFUSED_WRITE_PAUSE = Duration.ofSeconds(1);

    private final WitnessEnvironment node;
    private final BootRecord boot;
    private final WitnessMembership members;
    private final DiskLease lease;
    private final BooleanSupplier isNeeded;
    private final WitnessRoundSender sender;
    private final Deque<Round> unconfirmed = new ArrayDeque<>();
    private final OwnPromises promises = new OwnPromises();
    private final NavigableMap<Long, Long> stamps = new TreeMap<>();
    private final Ledger found;

    /** The fields that are the same in every testimony of this process. */
    private final Testimony template;

    /** These two are on the disk, and so may be shown to others. */
    private volatile long syncedCounter;

    private volatile long generation;

    private volatile long lastRound;
    private volatile long confirmedRound;
    private volatile CompletableFuture<Void> nextConfirmation = new CompletableFuture<>();

    private volatile boolean hasNews;

    private @Nullable Announcement latest;
    private boolean isStarted;
    private boolean isCleared;
    private boolean isPreparing;
    private boolean isWritingLedger;
    private boolean isWatchingForOverdue;

    private volatile boolean isLedgerRefused;

    private long wantedRound;
    private long announcedAt;
    private long lastLedgerAt;
    private @Nullable Long nextLedgerAt;

    private record Round(long number, long beganAt, WitnessConfiguration configuration) {}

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
        this.sender = new WitnessRoundSender(node, peers, this::onReply);
        found = saved;
        syncedCounter = saved.getCounter();
        generation = saved.getGeneration();
        members = new WitnessMembership(node, saved, sender, goneForGood);
        template = Testimony.newBuilder()
                .setSubject(node.self().toString())
                .setProcess(node.nanoTime())
                .setStartedFrom(syncedCounter)
                .build();
        lease = new DiskLease(node, this, this::attemptRenewal);
        lastLedgerAt = node.nanoTime() - IDLE_INTERVAL.toNanos();
    }

    static Ledger readLedger(WitnessEnvironment node) {
        try {
            return Ledger.parseFrom(node.read(LEDGER_FILE).orElse(new byte[0]));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Call it before any round. Two copies of a disk get different generations, and both are later than their own last. */
    void beginGeneration(Runnable onSynced) {
        long next = (((generation >> Integer.SIZE) + 1) << Integer.SIZE) | Integer.toUnsignedLong(node.randomInt());
        syncLedger(ledger(next, syncedCounter), () -> {
            generation = next;
            onSynced.run();
        });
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
        earlier.forEach(this::promise);
        isCleared = true;
        startUncleared();
    }

    long counter() {
        return syncedCounter;
    }

    long generation() {
        return generation;
    }

    synchronized WitnessQuorum witnesses() {
        return members.next().current();
    }

    synchronized List<NodeId> confirmedWitnesses() {
        return members.next().outgoing().isEmpty() ? members.next().current().present() : List.of();
    }

    /** Returns the round that must be confirmed before anybody may rely on it. */
    synchronized long promise(Progress synced) {
        long round = promises.add(synced, lastRound + 1);
        wantedRound = Math.max(wantedRound, round);
        beginWantedRound();
        return round;
    }

    synchronized void tellLater(Progress synced) {
        var _ = promises.add(synced, lastRound + 1);
    }

    long confirmedRound() {
        return confirmedRound;
    }

    CompletableFuture<Void> nextConfirmation() {
        return nextConfirmation;
    }

    boolean isVouchedFor() {
        return lease.nanosLeft() > 0;
    }

    synchronized boolean isWriteQuorum(Set<NodeId> nodes) {
        return members.next().isWriteQuorum(nodes::contains, members.excused());
    }

    synchronized Optional<WitnessWait> waitingFor() {
        List<NodeId> silent = isVouchedFor() ? List.of() : members.missed(lastRound);
        return silent.isEmpty() ? Optional.empty() : Optional.of(new WitnessWait(false, silent));
    }

    void reportSoon() {
        if (!hasNews) {
            hasNews = true;
            scheduleLedgerRound();
        }
    }

    /** Gives up on the present witnesses, on an operator's word. */
    synchronized void abandonWitnesses() {
        members.abandon();
        unconfirmed.clear();
        scheduleLedgerRound();
    }

    /** Lets a disk that has given up on its witnesses go without any, until one of its present candidates answers. */
    synchronized void dispenseWithCandidates() {
        members.dispenseWithCandidates();
    }

    private synchronized byte[] ledger(long ofGeneration, long counter) {
        return marked(members.next().encode(ofGeneration, counter), found.getBirthmark());
    }

    private byte[] marked(Ledger ledger, long birthmark) {
        return ledger.toBuilder()
                .setBirthmark(birthmark)
                .setCopies(found.getCopies())
                .build()
                .toByteArray();
    }

    /**
     * A round that only carries promises needs no write here, since each promise is on the disk already. One that runs beside
     * a write of the ledger counts as having begun with it, so that a ledger which has stalled still ends the lease.
     */
    private void beginWantedRound() {
        boolean isFree = unconfirmed.isEmpty() || isLatestOverdue();
        if (wantedRound > lastRound && lastRound > 0 && isFree && !isPreparing && !isLedgerRoundDue()) {
            isPreparing = true;
            var round = new Round(lastRound + 1, isWritingLedger ? lastLedgerAt : node.nanoTime(), members.synced());
            long wait = announcedAt + node.gapBetweenRounds().toNanos() - node.nanoTime();
            node.schedule(Duration.ofNanos(Math.max(0, wait)), () -> announce(round));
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
        long wait = (hasNews || lease.isShort()) && isNeeded.getAsBoolean()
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
            if (!node.map().isFounded() || !isNeeded.getAsBoolean()) {
                scheduleLedgerRound();
                return;
            }
            hasNews = false;
            writesLedger = isCleared;
            if (writesLedger) {
                members.reconsider(isVouchedFor());
            }
            round = new Round(lastRound + 1, lastLedgerAt, members.next());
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
        long counter = syncedCounter + 1;
        Ledger ledger = round.configuration().encode(generation, counter);
        syncLedger(
                marked(ledger, node.birthmarkOf(LEDGER_FILE)),
                () -> afterLedger(round, counter, left, holdsRounds).ifPresent(this::announce));
    }

    /**
     * From this counter on, witnesses can tell any copy that still has the replicas which have left.
     *
     * @return the round that is to tell of it, unless another is being announced
     */
    private synchronized Optional<Round> afterLedger(
            Round written, long counter, Map<Integer, Promise> left, boolean heldRounds) {
        isWritingLedger = false;
        syncedCounter = counter;

        promises.forget(left);
        if (isPreparing && !heldRounds) {
            wantedRound = Math.max(wantedRound, lastRound + 1);
            return Optional.empty();
        }
        isPreparing = true;
        return Optional.of(new Round(lastRound + 1, written.beganAt(), written.configuration()));
    }

    /** To the protocol, a disk that takes no writes for a while is one whose sync is slow, but whose lease is not renewed. */
    private void syncLedger(byte[] ledger, Runnable onSynced) {
        try {
            node.sync(LEDGER_FILE, ledger, () -> {
                isLedgerRefused = false;
                onSynced.run();
            });
        } catch (UncheckedIOException e) {
            if (!OutOfSpaceException.isShownBy(e)) {
                throw e;
            }
            isLedgerRefused = true;
            node.schedule(REFUSED_WRITE_PAUSE, () -> syncLedger(ledger, onSynced));
        }
    }

    private synchronized Map<Integer, Promise> promisesOfGroupsThatHaveLeft(List<Progress> running) {
        return promises.ofGroupsThatHaveLeft(running, node.map().groupsOn(node.self()), confirmedRound);
    }

    private void announce(Round round) {
        Testimony testimony = testify(round);
        if (testimony.getIsComplete()) {
            boot.noteRound(testimony);
        }
        send(round, testimony);
    }

    /** Any promise that is made after this needs the next round. */
    private synchronized Testimony testify(Round round) {
        lastRound = round.number();
        if (stamps.size() < MOST_STAMPS) {
            stamps.put(lastRound, node.nanoTime());
        }
        Testimony.Builder testimony = template.toBuilder()
                .setRound(lastRound)
                .setConfirmedRound(confirmedRound)
                .putAllStamps(stamps)
                .setGeneration(generation)
                .setCounter(syncedCounter)
                .setIsComplete(syncedCounter > template.getStartedFrom());
        promises.addTo(testimony);
        return testimony.build();
    }

    private synchronized void send(Round round, Testimony testimony) {
        isPreparing = false;
        members.noteSynced(round.configuration());
        boolean isForAll =
                !unconfirmed.isEmpty() || !round.configuration().outgoing().isEmpty();
        latest = new Announcement(
                testimony,
                round.configuration(),
                sender.primariesOf(round.configuration().current()),
                isForAll);
        unconfirmed.removeIf(old -> round.beganAt() - old.beganAt() > WitnessProtocol.LONGEST_ROUND.toNanos());
        unconfirmed.addLast(round);
        announcedAt = node.nanoTime();
        sendLatest();
        extendLease();
        watchForOverdue(OVERDUE_AFTER);
        scheduleLedgerRound();
    }

    private boolean isLatestOverdue() {
        return node.nanoTime() - announcedAt >= OVERDUE_AFTER.toNanos();
    }

    /** One timer serves for all the rounds that are confirmed while it runs. */
    private void watchForOverdue(Duration delay) {
        if (!isWatchingForOverdue && !unconfirmed.isEmpty()) {
            isWatchingForOverdue = true;
            node.schedule(delay, this::tellStandbysIfOverdue);
        }
    }

    private synchronized void tellStandbysIfOverdue() {
        isWatchingForOverdue = false;
        if (latest != null && !unconfirmed.isEmpty() && isLatestOverdue()) {
            latest = latest.forAll();
            sendLatest();
            beginWantedRound();
        } else {
            watchForOverdue(OVERDUE_AFTER.minusNanos(node.nanoTime() - announcedAt));
        }
    }

    private synchronized void resendIfUnconfirmed() {
        if (!unconfirmed.isEmpty()) {
            sendLatest();
        }
    }

    private void sendLatest() {
        boolean hasCalled = latest != null && sender.send(latest, members.excused());
        // A lease that is running out cannot wait for the next round to notice that a call was dropped.
        if (hasCalled && lease.nanosLeft() < USUAL_LEASE_LEFT.toNanos()) {
            node.schedule(WitnessLink.SLOW_AFTER.plusMillis(1), this::resendIfUnconfirmed);
        }
    }

    private void extendLease() {
        for (Round round : unconfirmed.reversed()) {
            if (round.configuration()
                    .isWriteQuorum(witness -> sender.link(witness).confirmed >= round.number(), members.excused())) {
                lease.extendByRound(round.beganAt());
                members.noteConfirmed(round.configuration());
                unconfirmed.removeIf(each -> each.number() <= round.number());
                confirmedRound = round.number();
                stamps.headMap(confirmedRound, true).clear();
                wakeWaiters();
                lease.watch();
                beginWantedRound();
                return;
            }
        }
    }

    private void wakeWaiters() {
        CompletableFuture<Void> waiting = nextConfirmation;
        nextConfirmation = new CompletableFuture<>();
        waiting.complete(null);
    }

    private void attemptRenewal() {
        if (latest != null && !isLedgerRefused && isNeeded.getAsBoolean()) {
            DiskLeaseRenewal.attempt(
                    node, latest.testimony(), latest.configuration().audience(node.map()), this::onRenewal);
        }
    }

    private void onRenewal(Witnessed answer, Set<NodeId> inTouch, long beganAt) {
        if (!retireIfOldCopy(answer)) {
            renewLease(inTouch, beganAt);
        }
    }

    /** The ledger names one configuration or the other, and a copy of it would ask those witnesses. */
    private synchronized void renewLease(Set<NodeId> inTouch, long beganAt) {

        if (isWriteQuorum(inTouch) && members.synced().isWriteQuorum(inTouch::contains, members.excused())) {
            lease.extendByRenewal(beganAt);
            wakeWaiters();
        }
    }

    private void onReply(NodeId witness, WitnessLink.Route route, long round, Optional<Witnessed> reply) {
        if (reply.filter(this::retireIfOldCopy).isEmpty()) {

            // Another member may have taken the witness's address.
            finish(
                    witness,
                    route,
                    round,
                    reply.filter(answer -> answer.getWitness().equals(witness.toString())));
        }
    }

    /** A witness is ahead of a running process if the machine was resumed from a snapshot of its memory. */
    private boolean retireIfOldCopy(Witnessed answer) {
        boolean isOld = answer.getIsOldCopy() || answer.getCounter() > syncedCounter || answer.getRound() > lastRound;
        if (isOld) {
            node.retire("it went back in time, or another copy of it has been started. %s remembers counter %d"
                    .formatted(answer.getWitness(), answer.getCounter()));
        }
        return isOld;
    }

    private synchronized void finish(NodeId witness, WitnessLink.Route route, long round, Optional<Witnessed> answer) {
        boolean wasAnswering = members.isAnswering(witness);
        route.finish(round, answer.isPresent(), node.nanoTime());
        // A witness that had heard of a later round could not compare this one with it.
        if (answer.isPresent() && answer.get().getRound() <= round) {
            sender.link(witness).noteConfirmation(round, node.nanoTime());
            sender.link(witness).isStarved = answer.get().getStarved();
            extendLease();
            if (!wasAnswering && !members.isPresent(witness)) {
                reportSoon();
            }
        }
        if (!unconfirmed.isEmpty() && (answer.isEmpty() || round < lastRound)) {
            sendLatest();
        }
    }
}
