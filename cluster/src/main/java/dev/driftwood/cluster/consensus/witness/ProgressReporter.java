package dev.driftwood.cluster.consensus.witness;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.cluster.consensus.wire.Ledger;
import dev.driftwood.cluster.consensus.wire.Progress;
import dev.driftwood.cluster.consensus.wire.Testify;
import dev.driftwood.cluster.consensus.wire.Testimony;
import dev.driftwood.cluster.consensus.wire.Witnessed;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.Member;
import dev.driftwood.cluster.transport.Address;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rounds in which a disk tells its witnesses how far it has got, and holds the lease that they earn. A round
 * does not wait for the answers to the one before it. Thread-safe, and its lock is never held across a write.
 *
 * <p>One round a second goes to every witness. The rounds between, which report fresh promises, go to three that are
 * answering. Those are a write quorum, so every read quorum still includes one that was told. The others are on
 * <em>standby</em>: they are sent such a round only if it is not confirmed at once, and they give no {@link DowntimeProof}.
 */
final class ProgressReporter {
    static final String LEDGER_FILE = "ledger";

    private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration BUSY_INTERVAL = Duration.ofMillis(200);
    private static final Duration CALL_TIMEOUT = WitnessProtocol.LEASE.dividedBy(2);
    private static final Duration STANDBY_DELAY = Duration.ofMillis(100);

    /** While its rounds are on time, a disk never has less than this left of its lease. */
    private static final Duration USUAL_LEASE_LEFT =
            WitnessProtocol.LEASE.minus(IDLE_INTERVAL).minus(BUSY_INTERVAL);

    private static final int TOLD_OF_EVERY_ROUND = WitnessQuorum.writeQuorumOf(WitnessQuorum.FULL_SIZE);

    private final WitnessEnvironment node;
    private final PeerProgressCache peers;
    private final Supplier<Set<NodeId>> goneForGood;
    private final BooleanSupplier isNeeded;
    private final Map<NodeId, WitnessLink> links = new TreeMap<>();
    private final Deque<Round> unconfirmed = new ArrayDeque<>();

    /** What is on the disk, and so may be shown to others. */
    private volatile long syncedCounter;

    private volatile long leaseEnd;
    private volatile boolean hasNews;

    /** What the next round will write to the disk. */
    private WitnessConfiguration configuration;

    private @Nullable Announcement latest;
    private boolean isStarted;
    private boolean isSyncing;
    private boolean isSwitching;
    private long lastRoundAt;
    private long lastFullRoundAt;
    private @Nullable Long nextRoundAt;

    /** @param answered the last counter that each witness had confirmed when the round began */
    private record Round(long counter, long beganAt, WitnessConfiguration configuration, Map<NodeId, Long> answered) {}

    /** @param isForAll whether witnesses on standby are sent it too */
    private record Announcement(Round round, Testimony testimony, boolean isForAll) {}

    ProgressReporter(
            WitnessEnvironment node,
            PeerProgressCache peers,
            Supplier<Set<NodeId>> goneForGood,
            BooleanSupplier isNeeded) {
        this.node = node;
        this.peers = peers;
        this.goneForGood = goneForGood;
        this.isNeeded = isNeeded;
        try {
            Ledger saved = Ledger.parseFrom(node.read(LEDGER_FILE).orElse(new byte[0]));
            syncedCounter = saved.getCounter();
            configuration = WitnessConfiguration.decode(saved);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
        leaseEnd = node.nanoTime();
        lastRoundAt = leaseEnd - IDLE_INTERVAL.toNanos();
        lastFullRoundAt = lastRoundAt;
    }

    synchronized void start() {
        isStarted = true;
        scheduleRound();
    }

    long counter() {
        return syncedCounter;
    }

    synchronized WitnessQuorum witnesses() {
        return configuration.current();
    }

    synchronized List<NodeId> confirmedWitnesses() {
        return configuration.outgoing().isEmpty()
                ? List.copyOf(configuration.current().members())
                : List.of();
    }

    boolean isVouchedFor() {
        return leaseEnd - node.nanoTime() > 0;
    }

    synchronized Optional<WitnessWait> waitingFor() {
        if (isVouchedFor() || configuration.isWriteQuorum(this::isReachable, goneForGood.get())) {
            return Optional.empty();
        }
        List<NodeId> silent = configuration.audience(node.map()).keySet().stream()
                .filter(witness -> !isReachable(witness))
                .toList();
        return silent.isEmpty() ? Optional.empty() : Optional.of(new WitnessWait(false, silent));
    }

    void reportSoon() {
        if (!hasNews) {
            hasNews = true;
            scheduleRound();
        }
    }

    /** Gives up on the present witnesses, on an operator's word. */
    synchronized void abandonWitnesses() {
        configuration = configuration.abandoned();
        unconfirmed.clear();
        scheduleRound();
    }

    private synchronized void scheduleRound() {
        if (!isStarted || isSyncing) {
            return;
        }
        long now = node.nanoTime();
        boolean isLeaseShort = leaseEnd - now < WitnessProtocol.LEASE.toNanos() / 2;
        long wait = (hasNews || isLeaseShort) && isNeeded.getAsBoolean()
                ? 0
                : node.untilNextMultipleOf(IDLE_INTERVAL).toNanos();
        long due = now + (isSwitching ? 0 : Math.max(wait, lastRoundAt + BUSY_INTERVAL.toNanos() - now));
        if (nextRoundAt == null || due - nextRoundAt < 0) {
            nextRoundAt = due;
            node.schedule(Duration.ofNanos(due - now), () -> beginRound(due).ifPresent(this::syncAndAnnounce));
        }
    }

    /** Empty if an earlier timer has taken this one's place, or there is nobody to report to. */
    private synchronized Optional<Round> beginRound(long due) {
        if (nextRoundAt == null || nextRoundAt != due) {
            return Optional.empty();
        }
        long now = node.nanoTime();
        nextRoundAt = null;
        lastRoundAt = now;
        isSwitching = false;
        if (!node.map().isFounded() || !isNeeded.getAsBoolean()) {
            scheduleRound();
            return Optional.empty();
        }
        isSyncing = true;
        Set<NodeId> silent = links.keySet().stream()
                .filter(witness -> link(witness).isSilent(now))
                .collect(Collectors.toSet());
        configuration = configuration.reconsidered(node.self(), node.map(), goneForGood.get(), silent);
        Set<NodeId> audience = configuration.audience(node.map()).keySet();
        links.entrySet()
                .removeIf(each ->
                        !audience.contains(each.getKey()) && !each.getValue().isWorthRemembering(now));
        var answered = new HashMap<NodeId, Long>();
        links.forEach((witness, link) -> answered.put(witness, link.confirmed));
        return Optional.of(new Round(syncedCounter + 1, now, configuration, answered));
    }

    private void syncAndAnnounce(Round round) {
        node.sync(LEDGER_FILE, round.configuration().encode(round.counter()).toByteArray(), () -> {
            syncedCounter = round.counter();
            hasNews = false;
            announce(round, node.replicas());
        });
    }

    private synchronized void announce(Round round, List<Progress> replicas) {
        isSyncing = false;
        long second = IDLE_INTERVAL.toNanos();
        boolean isForAll = Math.floorDiv(round.beganAt(), second) != Math.floorDiv(lastFullRoundAt, second)
                || !unconfirmed.isEmpty()
                || round.configuration().current().size() <= TOLD_OF_EVERY_ROUND;
        if (isForAll) {
            lastFullRoundAt = round.beganAt();
        } else {
            node.schedule(STANDBY_DELAY, () -> tellStandbysUnlessConfirmed(round));
        }
        latest = new Announcement(
                round,
                Testimony.newBuilder()
                        .setSubject(node.self().toString())
                        .setCounter(round.counter())
                        .addAllReplicas(replicas)
                        .build(),
                isForAll);
        unconfirmed.removeIf(old -> round.beganAt() - old.beganAt() > WitnessProtocol.LEASE.toNanos());
        unconfirmed.addLast(round);
        advance();
        send(latest);
        scheduleRound();
    }

    private synchronized void tellStandbysUnlessConfirmed(Round round) {
        if (latest != null && unconfirmed.contains(round)) {
            latest = new Announcement(latest.round(), latest.testimony(), true);
            send(latest);
        }
    }

    private synchronized void resendIfUnconfirmed() {
        if (latest != null && !unconfirmed.isEmpty()) {
            send(latest);
        }
    }

    /** Extends the lease and changes the witnesses, as far as the answers so far allow. */
    private void advance() {
        extendLease();
        // With no lease, a change would only add to the witnesses that must answer.
        if (isVouchedFor() || configuration.current().isEmpty()) {
            configuration.switched(this::isAnswering, this::isWell).ifPresent(joint -> {
                configuration = joint;
                isSwitching = true;
                scheduleRound();
            });
        }
    }

    private void extendLease() {
        for (Round round : unconfirmed.reversed()) {
            if (round.configuration()
                    .isWriteQuorum(witness -> link(witness).confirmed >= round.counter(), goneForGood.get())) {
                leaseEnd = round.beganAt() + WitnessProtocol.LEASE.toNanos();
                configuration = configuration.afterConfirmationOf(round.configuration());
                unconfirmed.removeIf(each -> each.counter() <= round.counter());
                return;
            }
        }
    }

    /** A node that is cut off from all but its leader can still take part in a majority, so a peer may relay for it. */
    private void send(Announcement announcement) {
        long now = node.nanoTime();
        Round round = announcement.round();
        boolean needsRelay = !round.configuration()
                .isWriteQuorum(witness -> link(witness).direct.isWorking(now), goneForGood.get());
        Optional<Address> relay =
                needsRelay ? peers.lastHeardFrom().flatMap(node.map()::member).map(Member::address) : Optional.empty();
        Set<NodeId> standbys = round.configuration().standbys(node.self(), TOLD_OF_EVERY_ROUND, this::isWell);
        round.configuration().audience(node.map()).forEach((witness, address) -> {
            WitnessLink link = link(witness);
            boolean isStandby = standbys.contains(witness);
            // A witness must have been told that it is on standby before it is first left out.
            if (isStandby && link.isStandby && !announcement.isForAll()) {
                return;
            }
            Testify.Builder request = Testify.newBuilder()
                    .setTestimony(announcement.testimony())
                    .setAnswered(round.answered().getOrDefault(witness, 0L))
                    .setStandby(isStandby);
            boolean isWorking = link.direct.isWorking(now);
            if (link.direct.begin(round.counter(), now)) {
                link.isStandby = isStandby;
                call(witness, link.direct, address, request);
                // A lease that is running out cannot wait for the next round to notice that this call was dropped.
                if (leaseEnd - now < USUAL_LEASE_LEFT.toNanos()) {
                    node.schedule(WitnessLink.SLOW_AFTER.plusMillis(1), this::resendIfUnconfirmed);
                }
            }
            if (!isWorking && relay.isPresent() && link.relayed.begin(round.counter(), now)) {
                link.isStandby = isStandby;
                call(witness, link.relayed, relay.get(), request.setPassTo(address.toString()));
            }
        });
    }

    private void call(NodeId witness, WitnessLink.Route route, Address to, Testify.Builder request) {
        long counter = request.getTestimony().getCounter();
        node.testify(to, request.build(), CALL_TIMEOUT, reply -> {
            if (reply.isPresent() && reply.get().getCounter() > syncedCounter) {
                node.retire("it went back in time. %s remembers counter %d"
                        .formatted(witness, reply.get().getCounter()));
            } else {
                // Another member may have taken the witness's address.
                finish(
                        witness,
                        route,
                        counter,
                        reply.filter(answer -> answer.getWitness().equals(witness.toString())));
            }
        });
    }

    private synchronized void finish(
            NodeId witness, WitnessLink.Route route, long counter, Optional<Witnessed> answer) {
        boolean wasConfirmed = answer.isPresent();
        route.finish(wasConfirmed);
        if (wasConfirmed) {
            link(witness).confirmed = Math.max(link(witness).confirmed, counter);
            link(witness).isStarved = answer.get().getStarved();
        }
        advance();
        if (latest != null && (!wasConfirmed || counter < latest.round().counter())) {
            send(latest);
        }
    }

    private boolean isAnswering(NodeId witness) {
        return link(witness).isAnsweringByEitherRoute(node.nanoTime());
    }

    private boolean isWell(NodeId witness) {
        return link(witness).isAnswering(node.nanoTime()) && !link(witness).isStarved;
    }

    private boolean isReachable(NodeId witness) {
        WitnessLink link = link(witness);
        return link.direct.isWorking(node.nanoTime()) || link.confirmed >= syncedCounter - 1;
    }

    private WitnessLink link(NodeId witness) {
        return links.computeIfAbsent(witness, _ -> new WitnessLink());
    }
}
