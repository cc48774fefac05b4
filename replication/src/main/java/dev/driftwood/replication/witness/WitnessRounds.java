package dev.driftwood.replication.witness;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.wire.Ledger;
import dev.driftwood.replication.wire.Testimony;
import dev.driftwood.replication.wire.Witnessed;
import dev.driftwood.replication.witness.WitnessRoundSender.Announcement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sees a disk's rounds through, from their testimony until a write quorum has confirmed them, and holds the lease that they earn.
 * Guarded by its owner's lock, which its own callbacks take. The numbers of rounds and the lease may be read without it.
 */
final class WitnessRounds {
    private static final Duration OVERDUE_AFTER = Duration.ofMillis(100);
    private static final int MOST_STAMPS = 64;

    /** While its rounds are on time, a disk never has less than this left of its lease. */
    private static final Duration USUAL_LEASE_LEFT =
            WitnessProtocol.LEASE.minus(WitnessReporter.IDLE_INTERVAL).minus(WitnessReporter.BUSY_INTERVAL);

    /** Whoever decides when rounds begin. */
    interface Owner {
        boolean needsWitnesses();

        /** Called under its lock, when the last round has been confirmed or has become overdue. */
        void beginWantedRound();

        /** Called when the witnesses may have to be changed. */
        void reportSoon();
    }

    record Round(long number, long beganAt, WitnessConfiguration configuration) {}

    private final WitnessEnvironment node;
    private final Owner owner;
    private final DiskGenerationFile ledger;
    private final WitnessMembership members;
    private final DiskLease lease;
    private final WitnessRoundSender sender;
    private final Deque<Round> unconfirmed = new ArrayDeque<>();
    private final NavigableMap<Long, Long> stamps = new TreeMap<>();

    /** The fields that are the same in every testimony of this process. */
    private final Testimony template;

    private volatile long lastRound;
    private volatile long confirmedRound;
    private volatile CompletableFuture<Void> nextConfirmation = new CompletableFuture<>();
    private @Nullable Announcement latest;
    private boolean isWatchingForOverdue;
    private long announcedAt;

    WitnessRounds(
            WitnessEnvironment node,
            Owner owner,
            DiskGenerationFile ledger,
            Ledger saved,
            PeerProgressCache peers,
            Supplier<Set<NodeId>> goneForGood) {
        this.node = node;
        this.owner = owner;
        this.ledger = ledger;
        sender = new WitnessRoundSender(node, peers, this::onReply);
        members = new WitnessMembership(node, saved, sender, goneForGood);
        template = Testimony.newBuilder()
                .setSubject(node.self().toString())
                .setProcess(node.nanoTime())
                .setStartedFrom(ledger.counter())
                .build();
        lease = new DiskLease(node, owner, this::attemptRenewal);
    }

    WitnessMembership members() {
        return members;
    }

    DiskLease lease() {
        return lease;
    }

    long last() {
        return lastRound;
    }

    long confirmed() {
        return confirmedRound;
    }

    CompletableFuture<Void> nextConfirmation() {
        return nextConfirmation;
    }

    /** Whether the last round has been confirmed, or is overdue. */
    boolean mayBeginAnother() {
        return unconfirmed.isEmpty() || isLatestOverdue();
    }

    /** How much of that gap is left since the last round was sent. */
    Duration leftOf(Duration gap) {
        return latest == null
                ? Duration.ZERO
                : Duration.ofNanos(Math.max(0, announcedAt + gap.toNanos() - node.nanoTime()));
    }

    void abandon() {
        unconfirmed.clear();
    }

    /** Any promise that is made after this needs the next round. */
    Testimony testify(Round round, ReplicaPromises promises) {
        lastRound = round.number();
        if (stamps.size() < MOST_STAMPS) {
            stamps.put(lastRound, node.nanoTime());
        }
        Testimony.Builder testimony = template.toBuilder()
                .setRound(lastRound)
                .setConfirmedRound(confirmedRound)
                .putAllStamps(stamps)
                .setGeneration(ledger.generation())
                .setCounter(ledger.counter())
                .setIsComplete(ledger.counter() > template.getStartedFrom());
        promises.addTo(testimony);
        return testimony.build();
    }

    void send(Round round, Testimony testimony) {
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

    private void tellStandbysIfOverdue() {
        synchronized (owner) {
            isWatchingForOverdue = false;
            if (latest != null && !unconfirmed.isEmpty() && isLatestOverdue()) {
                latest = latest.forAll();
                sendLatest();
                owner.beginWantedRound();
            } else {
                watchForOverdue(OVERDUE_AFTER.minusNanos(node.nanoTime() - announcedAt));
            }
        }
    }

    private void resendIfUnconfirmed() {
        synchronized (owner) {
            if (!unconfirmed.isEmpty()) {
                sendLatest();
            }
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
                node.noteConfirmation(Duration.ofNanos(node.nanoTime() - round.beganAt()));
                members.noteConfirmed(round.configuration());
                unconfirmed.removeIf(each -> each.number() <= round.number());
                confirmedRound = round.number();
                stamps.headMap(confirmedRound, true).clear();
                wakeWaiters();
                lease.watch();
                owner.beginWantedRound();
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
        if (latest != null && !ledger.isRefused() && owner.needsWitnesses()) {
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
    private void renewLease(Set<NodeId> inTouch, long beganAt) {
        synchronized (owner) {
            if (Stream.of(members.next(), members.synced())
                    .allMatch(witnesses -> witnesses.isWriteQuorum(inTouch::contains, members.excused()))) {
                lease.extendByRenewal(beganAt);
                wakeWaiters();
            }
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
        boolean isOld =
                answer.getIsOldCopy() || answer.getCounter() > ledger.counter() || answer.getRound() > lastRound;
        if (isOld) {
            node.retire("it went back in time, or another copy of it has been started. %s remembers counter %d"
                    .formatted(answer.getWitness(), answer.getCounter()));
        }
        return isOld;
    }

    private void finish(NodeId witness, WitnessLink.Route route, long round, Optional<Witnessed> answer) {
        synchronized (owner) {
            boolean wasAnswering = members.isAnswering(witness);
            route.finish(round, answer.isPresent(), node.nanoTime());
            // A witness that had heard of a later round could not compare this one with it.
            if (answer.isPresent() && answer.get().getRound() <= round) {
                sender.link(witness).noteConfirmation(round, node.nanoTime());
                sender.link(witness).isStarved = answer.get().getStarved();
                extendLease();
                if (!wasAnswering && !members.isPresent(witness)) {
                    owner.reportSoon();
                }
            }
            if (!unconfirmed.isEmpty() && (answer.isEmpty() || round < lastRound)) {
                sendLatest();
            }
        }
    }
}
