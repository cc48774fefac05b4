package dev.driftwood.replication.witness;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.wire.Ledger;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.Testimony;
import dev.driftwood.replication.witness.DiskRollbackCheck.Floor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an old copy of this disk from voting under this member's name. Thread-safe.
 *
 * <p><b>Why this is safe.</b> Raft assumes that a member never forgets a vote or an acknowledgement, and a disk that was
 * rolled back has forgotten both.
 *
 * <ol>
 *   <li>No vote or acknowledgement counts until it has been synced here, noted in the machine's {@link BootRecord}, and
 *       synced by a write quorum of the disk's witnesses. Telling them is a <em>round</em>. About once a second, a round
 *       also raises a counter on the disk. See {@link WitnessReporter}.
 *   <li>A machine that has not rebooted therefore knows exactly whether its disk is current, and asks nobody.
 *   <li>After a reboot no replica runs until a read quorum of the witnesses <em>that the disk names</em> has said what it
 *       remembers, or all of that replica's peers have. Every read quorum meets every write quorum: see {@link
 *       WitnessQuorum}. If anybody remembers more than the disk holds, the member retires. See {@link DiskRollbackCheck}.
 *   <li>Such a start begins a new <em>generation</em>, and those who answer refuse earlier ones from then on. So once a copy
 *       has been cleared on another machine, the first can complete no round, whatever its own record says.
 *   <li>Witnesses change by joint consensus: until one round has reached write quorums of both the old and the new set,
 *       every round must. Only an operator can excuse a witness from that.
 * </ol>
 *
 * <p>Take any copy, however recent, and any promise that it lacks and that has counted. By 1 and 5, a write quorum of the
 * copy's witnesses holds that promise, or a counter that the copy lacks, and by 3 one of them is asked. An honest disk is
 * never accused, because it tells others only of what it has already synced. A missing entry accuses nobody, since a later
 * leader may have cut it off, or it may have rotted: that replica only supports no candidate who lacks it.
 * An acknowledgement of entries that are committed already never counts, and is only {@linkplain #tellLater told later}.
 * That takes the witnesses' own disks to be current, so one that is a copy, as its {@link FileIdentity} or {@link DiskRollbackCounter} shows, counts for no more than a lost one.
 * None of this depends on which nodes the witnesses are, on the map being fresh, or on any clock.
 *
 * <p>A disk whose last confirmed round began within the {@link #LEASE} is <em>vouched for</em>. One that is not falls
 * silent, so that it neither leads a group in which it could commit nothing, nor goes on beside a later copy. Reads need no
 * round, so a start that some peer has not heard of waits until the lease of any other copy has ended. Only that takes clocks to run at about the same rate.
 * While slow disks hold rounds up, {@link DiskLeaseRenewal} extends the lease without a sync.
 *
 * <p><b>What it costs the shards.</b> A round needs only two witnesses, or three in a large cluster, out of many. No fault
 * stops a round while the nodes that can still reach one another have a majority of every shard. Nor does any other fault
 * that leaves this node a write quorum, such as a cut into halves. Restarts pay for that: see {@link WitnessSelector}.
 */
public final class WitnessProtocol {
    public static final Duration LEASE = Duration.ofSeconds(4);

    /** A disk counts as stalled once its last confirmed round began this long ago. That is up to four syncs, one after the other. */
    public static final Duration LONGEST_ROUND = Duration.ofSeconds(16);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    private final WitnessEnvironment node;
    private final PeerProgressCache peers;
    private final WitnessService service;
    private final WitnessReporter reporter;
    private final Ledger foundLedger;
    private final BootRecord boot;
    private final Map<Integer, Floor> clearedByPeers = new ConcurrentHashMap<>();
    private final Map<Integer, LogPosition> heldBeforeReopening = new ConcurrentHashMap<>();

    private volatile Set<NodeId> goneForGood = Set.of();
    private volatile @Nullable Clearance clearance;

    /** The furthest entries that others remember this disk to have held. Null until they have been asked once. */
    private volatile @Nullable Map<Integer, LogPosition> remembered;

    private volatile @Nullable WitnessWait waitAfterRestart;
    private volatile boolean isTrustedByOperator;
    private volatile boolean isKnownOld;

    /**
     * @param floors for each group, what the disk has or may have promised
     * @param fromRound the round that must be confirmed first
     */
    private record Clearance(Map<Integer, Floor> floors, long fromRound) {}

    /** The node can be a witness of others from now on. */
    public WitnessProtocol(WitnessEnvironment node) {
        this.node = node;
        this.boot = new BootRecord(node);
        this.foundLedger = boot.notingCopy(DiskGenerationFile.read(node));
        this.peers = new PeerProgressCache(node::nanoTime);
        this.service = new WitnessService(node, peers, boot, foundLedger, this::replicasAsPeer, this::isCleared);
        this.reporter = new WitnessReporter(node, foundLedger, boot, peers, () -> goneForGood, this::needsWitnesses);
    }

    /** Has a disk that has never been used vouched for. It cannot be an old copy. */
    public void startWithNewDisk() {
        clear(List.of(), 0);
    }

    /** Has the disk checked and then vouched for, given how far each replica on it had got. */
    public void startAfterRestart(List<Progress> found) {
        if (haveWitnessesLapsed()) {
            startAfterLapse();
            return;
        }
        Optional<Testimony> lastRound = boot.lastRound(foundLedger);
        if (isBehindThisMachine(lastRound, found)) {
            isKnownOld = true;
            node.schedule(Duration.ZERO, () -> run(checkOf(found)));
        } else if (lastRound.isPresent() && !reporter.witnesses().isEmpty()) {
            // Its first round shows that no copy of it has been cleared elsewhere.
            clear(lastRound.get().getReplicasList(), 1);
        } else {
            reporter.beginGeneration(() -> node.schedule(Duration.ZERO, () -> run(checkOf(found))));
        }
    }

    /**
     * Whether it holds nothing, and names witnesses that as a compute node it does not keep up. Only a cleared disk deletes the
     * replicas that have moved away, and without rounds none is cleared any more, so those do not count.
     */
    boolean haveWitnessesLapsed() {
        return !needsWitnesses()
                && !reporter.witnesses().isEmpty()
                && (node.replicas().isEmpty() || !isCleared());
    }

    /** Whether some group counts on a replica that is here, and not merely on one that is yet to come. */
    boolean holdsAVote() {
        return !node.replicas().isEmpty()
                && node.map().groupsOn(node.self()).stream()
                        .anyMatch(group -> group.voters().contains(node.self()));
    }

    /** For a disk whose witnesses {@linkplain #haveWitnessesLapsed have lapsed}, whatever its map says by now. */
    void startAfterLapse() {
        node.schedule(Duration.ZERO, this::retireOnceItStores);
    }

    /** Whether the whole disk is known not to be an old copy. */
    public boolean isCleared() {
        Clearance cleared = clearance;
        return cleared != null && reporter.confirmedRound() >= cleared.fromRound();
    }

    /** Whether its check after a restart is over, though a round may still have to clear it. */
    boolean isChecked() {
        return clearance != null;
    }

    /** Whether this machine remembered more at the start than the disk held. */
    boolean isKnownOld() {
        return isKnownOld;
    }

    /** Whether that group's replica may take part. Until then, it says nothing to anyone. */
    public boolean isCleared(GroupId group) {
        return isCleared() || clearedByPeers.containsKey(group.value());
    }

    /** Has the witnesses told of what a replica has synced. Returns the round that must be confirmed before it counts. */
    public long promise(Progress synced) {
        return promise(synced, Duration.ZERO);
    }

    /** The same, but unless another promise needs it sooner, that round begins only so long after the last. */
    public long promise(Progress synced, Duration roundGap) {
        return reporter.promise(synced, roundGap);
    }

    /** Has the next round tell of something that nobody counts on, and begins none for it. */
    public void tellLater(Progress synced) {
        reporter.tellLater(synced);
    }

    public boolean isConfirmed(long round) {
        return reporter.confirmedRound() >= round;
    }

    /** Completes when another round has been confirmed. */
    public CompletableFuture<Void> nextConfirmation() {
        return reporter.nextConfirmation();
    }

    /** Whether a recent round has been confirmed. */
    public boolean isVouchedFor() {
        return reporter.isVouchedFor();
    }

    /**
     * Whether no copy of this disk can have voted on another machine.
     *
     * @param asked nodes that are about to check its generation, or have just done so
     */
    public boolean isOnlyCopy(Set<NodeId> asked) {
        return reporter.isVouchedFor() || reporter.isWriteQuorum(asked);
    }

    /** False of a compute node, which promises nothing and so has nothing to forget. It is never vouched for. */
    public boolean needsWitnesses() {
        ClusterMap map = node.map();
        return map.member(node.self()).filter(own -> own.role() == Role.COMPUTE).isEmpty()
                || !map.groupsOn(node.self()).isEmpty();
    }

    /** Present while the replicas here are held back by witnesses that do not answer. */
    public Optional<WitnessWait> waitingFor() {
        if (!needsWitnesses()) {
            return Optional.empty();
        }
        return clearance != null ? reporter.waitingFor() : Optional.ofNullable(waitAfterRestart);
    }

    /** Whether a replica may vote for a candidate, itself included, whose log ends there. */
    public boolean maySupport(GroupId group, LogPosition candidate) {
        return !candidate.isBefore(mayHaveHeld(group.value())) && !lacksVotersThatAreGone(group, candidate);
    }

    /** For a replica whose log is read afresh: it then supports no candidate who lacks an entry that it has counted so far. */
    public void holdToPromises(GroupId group) {
        heldBeforeReopening.put(group.value(), reporter.heldBy(group.value()));
    }

    /** An operator's word may have cleared an old copy, which would be a majority with the voters that its group once had. */
    private boolean lacksVotersThatAreGone(GroupId id, LogPosition candidate) {
        return node.map()
                .group(id)
                .filter(group -> group.votersIndex() > Math.max(0, candidate.index()))
                .filter(group -> group.voters().stream().anyMatch(goneForGood::contains))
                .isPresent();
    }

    /** The last term in which that group's replica may have voted without knowing it, or -1. */
    public long lastDoubtfulTerm(GroupId group) {
        Clearance cleared = clearance;
        Floor floor = cleared == null ? Floor.NONE : cleared.floors().getOrDefault(group.value(), Floor.NONE);
        return clearedByPeers.getOrDefault(group.value(), floor).orHigher(floor).term();
    }

    /** Says that the map has changed, or that the lease is missed. Cheap, and never blocks for long. */
    public void reportSoon() {
        reporter.reportSoon();
    }

    /** Takes an operator's word that these members are lost, which a map with no majority cannot say. */
    public void giveUpOn(Set<NodeId> members) {
        goneForGood = Set.copyOf(members);
        reportSoon();
    }

    /**
     * Takes an operator's word that this disk is not an old copy, so that it stops waiting and chooses new witnesses. Those
     * that do answer are still heard first, and may yet show that it is one. The only voter of all its groups, as after a
     * revival, goes without witnesses until a candidate answers. No other node counts on its promises, as in a cluster of one.
     *
     * @return false, and nothing changes, if it was not waiting
     */
    public boolean trustDisk() {
        Optional<WitnessWait> wait = waitingFor();
        if (wait.filter(WitnessWait::isAfterRestart).isPresent()) {
            isTrustedByOperator = true;
        } else if (wait.isPresent()) {
            reporter.abandonWitnesses();
        }
        if (wait.isPresent() && votesAlone()) {
            reporter.dispenseWithCandidates();
        }
        return wait.isPresent();
    }

    /** This disk's witnesses, or none while they are being changed. */
    public List<NodeId> confirmedWitnesses() {
        return reporter.confirmedWitnesses();
    }

    /** The last counter that was synced. */
    public long counter() {
        return reporter.counter();
    }

    public long generation() {
        return reporter.generation();
    }

    public PeerProgressCache peers() {
        return peers;
    }

    /** This node as a witness of others. */
    public WitnessService service() {
        return service;
    }

    private boolean votesAlone() {
        List<Progress> replicas = node.replicas();
        List<String> alone = List.of(node.self().toString());
        return !replicas.isEmpty() && replicas.stream().allMatch(replica -> alone.equals(replica.getVotersList()));
    }

    LogPosition mayHaveHeld(int group) {
        return heldBeforeStart(group).orLater(heldBeforeReopening.getOrDefault(group, LogPosition.NONE));
    }

    private LogPosition heldBeforeStart(int group) {
        Clearance cleared = clearance;
        if (cleared != null) {
            return cleared.floors().getOrDefault(group, Floor.NONE).log();
        }
        return Objects.requireNonNullElse(remembered, Map.<Integer, LogPosition>of())
                .getOrDefault(group, LogPosition.NONE)
                .orLater(clearedByPeers.getOrDefault(group, Floor.NONE).log());
    }

    /** A log that has lost entries must not pass for all that its replica acknowledged. */
    private Optional<List<Progress>> replicasAsPeer() {
        if (clearance == null && (remembered == null || isKnownOld)) {
            return Optional.empty();
        }
        return Optional.of(node.replicas().stream()
                .map(replica -> mayHaveHeld(replica.getGroup()).asHeldBy(replica))
                .toList());
    }

    private boolean isBehindThisMachine(Optional<Testimony> lastRound, List<Progress> found) {
        Map<Integer, Progress> byGroup = found.stream().collect(Collectors.toMap(Progress::getGroup, each -> each));
        return service.isOldCopy()
                || lastRound
                        .flatMap(last -> PromiseVerifier.firstBroken(last.getReplicasList(), byGroup))
                        .isPresent();
    }

    private DiskRollbackCheck checkOf(List<Progress> found) {
        Ledger ledger =
                foundLedger.toBuilder().setGeneration(reporter.generation()).build();
        return new DiskRollbackCheck(node, ledger, found, isKnownOld);
    }

    /**
     * A disk that is known to be old never goes on by itself. But it retires only once others show that they carry on
     * without it, since every disk of the cluster may have been put back, and each may be the best that there is.
     */
    private void run(DiskRollbackCheck check) {
        if (!node.map().isFounded() || !needsWitnesses()) {
            node.schedule(node.untilNextMultipleOf(RETRY_INTERVAL.multipliedBy(2)), () -> run(check));
            return;
        }
        check.ask(goneForGood, verdict -> {
            remembered = check.remembered();
            switch (verdict) {
                case DiskRollbackCheck.Old(var evidence) -> node.retire(evidence);
                case DiskRollbackCheck.Provisional _ -> node.schedule(Duration.ZERO, () -> run(check));
                case DiskRollbackCheck.Cleared(var promised, var _) when !isKnownOld -> clear(promised, 0);
                case DiskRollbackCheck.Cleared(var promised, var byRestoredDisks)
                when !promised.isEmpty() && !byRestoredDisks && !isTrustedByOperator ->
                    node.retire("its disk is an old copy. This machine remembers more");
                case DiskRollbackCheck.Cleared _ -> awaitOperator(List.of(node.self()), () -> run(check));
                case DiskRollbackCheck.Undecided(var silent, var byPeers) -> {
                    if (!byPeers.isEmpty()) {
                        reporter.startUncleared();
                        clearedByPeers.putAll(byPeers);
                    }
                    awaitOperator(silent, () -> run(check));
                }
            }
        });
    }

    /** A compute node has not kept its witnesses up, so they may all be gone. It holds nothing, so retiring loses nothing. */
    private void retireOnceItStores() {
        if (needsWitnesses()) {
            node.retire("it stores again, and its witnesses are from before it was a compute node");
        } else {
            node.schedule(node.untilNextMultipleOf(RETRY_INTERVAL.multipliedBy(2)), this::retireOnceItStores);
        }
    }

    private void awaitOperator(List<NodeId> silent, Runnable meanwhile) {
        if (isTrustedByOperator) {
            boot.forget();
            service.trustOwnDisk(isKnownOld);
            reporter.abandonWitnesses();
            clear(List.of(), 0);
        } else {
            waitAfterRestart = new WitnessWait(true, silent);
            node.schedule(RETRY_INTERVAL, meanwhile);
        }
    }

    private void clear(List<Progress> promised, long fromRound) {
        var floors = new HashMap<Integer, Floor>();
        promised.forEach(each -> floors.merge(
                each.getGroup(), new Floor(LogPosition.heldBy(each), each.getDoubtfulTerm()), Floor::orHigher));
        reporter.start(promised);
        clearance = new Clearance(floors, fromRound);
    }
}
