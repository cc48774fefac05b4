package dev.driftwood.replication.witness;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.base.TimeoutScheduler;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.net.transport.RefusedPeers;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.wire.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link WitnessProtocol} on a real node, as the replicas and an operator see it. That class says what each method
 * means. Once the node has closed or retired, nothing here is cleared or vouched for. Thread-safe.
 */
public final class Witnesses implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(Witnesses.class);

    private static final Duration LONGEST_WAIT_FOR_A_ROUND = Duration.ofMillis(800);

    private static final Duration WATCH_INTERVAL = Duration.ofMillis(800);
    private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

    /** @param outsideCounter a file outside the data folder: see {@link DiskRollbackCounter} */
    public record Settings(List<Address> seeds, Path outsideCounter) {}

    private final Identity identity;
    private final RealWitnessEnvironment node;
    private final WitnessProtocol protocol;
    private final RefusedPeers refusedPeers;
    private final RevivalBanCheck banCheck;
    private final PeriodicTask watch = new PeriodicTask("witness-wait", WATCH_INTERVAL, this::attendToWait);

    // Only the periodic task's thread uses these two.
    private Deadline nextWarning = Deadline.after(WARNING_INTERVAL);
    private boolean wasVouchedFor;

    /** Starts serving as a witness of others. {@code replicas} gives the progress of those that are running. */
    public Witnesses(
            Identity identity,
            Transport transport,
            MapCache maps,
            Settings settings,
            Supplier<List<Progress>> replicas,
            MonotonicClock clock)
            throws IOException {
        this.identity = identity;
        this.banCheck = RevivalBanCheck.of(identity, transport, maps, clock);
        this.refusedPeers = transport.refusedPeers();
        this.node = new RealWitnessEnvironment(identity, transport, maps, settings, replicas);
        // The file is made now, so that a disk which fills up later has room for it.
        node.create(DiskGenerationFile.FILE);
        this.protocol = new WitnessProtocol(node);
        node.serve(protocol.service());
        new WitnessAdmin(transport).serve(this);
        // Replicas may have moved away from the witnesses.
        maps.onChange(_ -> {
            reportSoon();
            watch.wake();
        });
    }

    /** Has the disk checked and then vouched for, in the background, given what was found on it. */
    public void start(List<Progress> found) {
        banCheck.start();
        if (identity.isNew()) {
            protocol.startWithNewDisk();
        } else if (Files.exists(lapseMark()) && !protocol.holdsAVote()) {
            protocol.startAfterLapse();
        } else {
            protocol.startAfterRestart(found);
        }
        if (protocol.isKnownOld()) {
            log.warn("This disk has gone back in time since this machine last used it. It will retire once other nodes"
                    + " answer. If every disk of the cluster was restored on purpose, `driftwood trust` each node");
        }
        watch.start();
    }

    public boolean isCleared() {
        return protocol.isCleared() && node.isOpen();
    }

    public boolean isChecked() {
        return protocol.isChecked();
    }

    public boolean isCleared(GroupId group) {
        return protocol.isCleared(group) && node.isOpen();
    }

    /** Returns the round that tells of it, which may be long past. */
    public long beginTelling(Progress synced, Duration roundGap) {
        return protocol.promise(synced, roundGap);
    }

    public boolean awaitConfirmed(long round, Deadline deadline) {
        return TimeoutScheduler.awaitUntil(() -> protocol.isConfirmed(round), protocol::nextConfirmation, deadline)
                && awaitWelcome(deadline);
    }

    /** Has a round tell of it, so that a later wait is shorter. */
    public void beginTelling(Progress synced) {
        var _ = protocol.promise(synced);
    }

    public void tellLater(Progress synced) {
        protocol.tellLater(synced);
    }

    /** Whether the ledger is synced once more, and its witnesses told, by the deadline. A disk that keeps none passes. */
    public boolean awaitLedgerRound(Deadline deadline) {
        if (!needsWitnesses() || !isCleared()) {
            return true;
        }
        long before = counter();
        reportSoon();
        return TimeoutScheduler.awaitUntil(() -> counter() > before, protocol::nextConfirmation, deadline);
    }

    public boolean isVouchedFor() {
        return protocol.isVouchedFor() && isWelcome();
    }

    public boolean isOnlyCopy(Set<NodeId> asked) {
        return protocol.isOnlyCopy(asked) && isWelcome();
    }

    private boolean isWelcome() {
        return banCheck.hasPassed() && node.isOpen();
    }

    private boolean awaitWelcome(Deadline deadline) {
        deadline.await(banCheck::hasPassed);
        return isWelcome();
    }

    /** It waits a little for a round, as is needed after a pause. */
    public boolean awaitVouchedFor() {
        if (isVouchedFor()) {
            return true;
        }
        reportSoon();
        Deadline deadline = Deadline.after(LONGEST_WAIT_FOR_A_ROUND);
        return TimeoutScheduler.awaitUntil(protocol::isVouchedFor, protocol::nextConfirmation, deadline)
                && awaitWelcome(deadline);
    }

    public boolean needsWitnesses() {
        return protocol.needsWitnesses();
    }

    public Optional<WitnessWait> waitingFor() {
        return protocol.waitingFor();
    }

    public boolean trustDisk() {
        boolean wasWaiting = protocol.trustDisk();
        if (wasWaiting) {
            log.warn("Taking an operator's word that this disk is not an old copy");
        }
        return wasWaiting;
    }

    public void giveUpOn(Set<NodeId> members) {
        protocol.giveUpOn(members);
    }

    public void reportSoon() {
        protocol.reportSoon();
    }

    public boolean maySupport(GroupId group, LogPosition candidate) {
        return protocol.maySupport(group, candidate);
    }

    /** The last entry that the group's replica may have acknowledged before it was opened. */
    public LogPosition mayHaveHeld(GroupId group) {
        return protocol.mayHaveHeld(group.value());
    }

    public void holdToPromises(GroupId group) {
        protocol.holdToPromises(group);
    }

    public long lastDoubtfulTerm(GroupId group) {
        return protocol.lastDoubtfulTerm(group);
    }

    public long generation() {
        return protocol.generation();
    }

    /** Until then, the next two methods may wait for the disk. */
    public boolean hasReadRecordOf(NodeId peer) {
        return protocol.service().hasReadRecordOf(peer);
    }

    public boolean isOutdated(NodeId peer, long generation) {
        return protocol.service().isOutdated(peer, generation);
    }

    public void checkNotOutdated(NodeId peer, long generation) throws Refused {
        if (isOutdated(peer, generation)) {
            throw new Refused("another copy of the disk of " + peer + " has been started");
        }
    }

    public List<NodeId> confirmed() {
        return protocol.confirmedWitnesses();
    }

    public long counter() {
        return protocol.counter();
    }

    public PeerProgressCache peers() {
        return protocol.peers();
    }

    @Override
    public void close() {
        node.close();
        watch.close();
        banCheck.close();
    }

    String adviceOn(WitnessWait wait) {
        return WitnessWaitAdvice.of(
                identity.id(),
                wait,
                witness -> node.map().member(witness).flatMap(member -> refusedPeers.reasonFor(member.address())));
    }

    /** The override file counts once, so that it is not in later copies of the disk. */
    private void attendToWait() throws IOException {
        noteLapse();
        boolean isVouchedFor = isCleared() && isVouchedFor();
        if (isVouchedFor && !wasVouchedFor) {
            // An override that was not needed must not apply to a later restart.
            Files.deleteIfExists(overrideFile());
        }
        wasVouchedFor = isVouchedFor;
        Optional<WitnessWait> wait = waitingFor();
        if (wait.isEmpty()) {
            nextWarning = Deadline.after(WARNING_INTERVAL);
        } else if (Files.deleteIfExists(overrideFile())) {
            trustDisk();
        } else if (nextWarning.hasPassed()) {
            String advice = adviceOn(wait.get());
            log.warn(
                    "Replicas here wait until witnesses confirm this disk. {}{}",
                    advice,
                    advice.contains("--not-restored") ? " Or create the file " + overrideFile() : "");
            nextWarning = Deadline.after(WARNING_INTERVAL);
        }
    }

    /** The map cannot show that this was a compute node, since the one that has it store again may be saved before it retires. */
    private void noteLapse() throws IOException {
        if (protocol.haveWitnessesLapsed() && !Files.exists(lapseMark())) {
            ChecksummedFile.replaceWhole(lapseMark(), new byte[0]);
        } else if (needsWitnesses() && isVouchedFor() && Files.exists(lapseMark())) {
            Files.delete(lapseMark());
        }
    }

    private Path lapseMark() {
        return identity.stateDir().resolve("witnesses-lapsed");
    }

    private Path overrideFile() {
        return identity.stateDir().resolve("trust-this-disk");
    }
}
