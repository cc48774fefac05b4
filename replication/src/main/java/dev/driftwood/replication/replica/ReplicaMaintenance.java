package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.FatalError;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.SlowDiskDetector;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.ratis.BatchedHeartbeats;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.LostVoteException;
import dev.driftwood.replication.state.OutOfSpaceException;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Progress;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that looks after this node's replicas. It opens them itself, leaves heartbeats and flushes to a thread each, and starts an errand, at most one
 * for each group, for whatever has to wait on the network.
 */
public final class ReplicaMaintenance implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(ReplicaMaintenance.class);
    private static final Duration INTERVAL = Duration.ofMillis(200);

    /** Just under the time after which Ratis would send a heartbeat by itself. */
    private static final Duration BEAT_INTERVAL = INTERVAL.multipliedBy(2);

    private static final Duration QUIET_BEAT_INTERVAL = BEAT_INTERVAL.multipliedBy(4);

    /** While every group is quiet, and nobody is looking for a leader. */
    private static final Duration RESTING_INTERVAL = QUIET_BEAT_INTERVAL.dividedBy(2);

    private static final Duration STIRRED_FOR = Duration.ofSeconds(2);

    /** A replica that the map does not name is kept while a leader calls on it, because the map may be behind. */
    private static final Duration UNCALLED_BEFORE_REMOVAL = Duration.ofSeconds(3);

    /** Long enough for a machine nearby to refuse a connection. An open one is not waited for at all. */
    private static final Duration KNOCK_TIMEOUT = Duration.ofMillis(10);

    /** A leader with a slow disk gets this long to give up the lead by itself, which leaves no write in doubt. */
    private static final Duration TIME_TO_HAND_OVER = Duration.ofSeconds(1);

    /** How much longer a leader's sync must take to be worth an election among slow disks. */
    private static final Duration STALLED_SYNC = Duration.ofSeconds(4);

    private static final Duration INQUIRY_TIMEOUT = Duration.ofSeconds(2);

    /** Asks a group where it stands, linearizably. */
    @FunctionalInterface
    public interface Inquiry {
        Applied stateOf(GroupId group, Deadline deadline) throws NotApplied;
    }

    @FunctionalInterface
    interface Task {
        void run() throws IOException, NotApplied, InterruptedException;
    }

    private final ReplicaHost host;
    private final LocalReplicas replicas;
    private final Inquiry inquiry;
    private final DamagedReplicaRepair mender;
    private final Map<GroupId, Deadline> calledFor = new ConcurrentHashMap<>();
    private final Set<GroupId> onErrand = ConcurrentHashMap.newKeySet();
    private final Semaphore wakeUp = new Semaphore(0);
    private final Thread thread =
            Thread.ofPlatform().name("replica-upkeep").daemon().unstarted(() -> guard(this::run));
    private final PeriodicTask beat = new PeriodicTask("heartbeats", BEAT_INTERVAL, this::beatTogether);
    private final ExecutorService compactor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-compaction").daemon().factory());
    private volatile boolean stopping;
    private volatile Deadline stirredUntil = Deadline.after(STIRRED_FOR);
    private volatile boolean resting;
    private Map<GroupId, Deadline> handOversDue = Map.of();
    private Future<?> compacting = CompletableFuture.completedFuture(null);

    public ReplicaMaintenance(ReplicaHost host, LocalReplicas replicas, Inquiry inquiry) {
        this.host = host;
        this.replicas = replicas;
        this.inquiry = inquiry;
        this.mender = new DamagedReplicaRepair(host, replicas, MonotonicClock.SYSTEM, this::guard);
    }

    public void start() {
        host.maps().onChange(_ -> {
            stir();
            wakeUp.release();
        });
        host.transport().onLate(_ -> {
            stirredUntil = Deadline.after(STIRRED_FOR);
            wakeUp.release();
        });
        host.identity().onRetirement(this::stop);
        mender.serve();
        thread.start();
        beat.start();
    }

    /** Says that something may be amiss, so that it is looked for soon and often. */
    void stir() {
        stirredUntil = Deadline.after(STIRRED_FOR);
        if (resting) {
            wakeUp.release();
        }
    }

    /** A leader counts this node as one of the group, and so it should have a replica. */
    void calledFor(GroupId group, NodeId peer) {
        if (calledFor.put(group, Deadline.after(UNCALLED_BEFORE_REMOVAL)) == null) {
            host.maps().refreshFrom(peer);
            wakeUp.release();
        }
    }

    /** Writes wait while a shard splits, so its next step does not wait for the next turn. */
    public void noticeSplit(Replica replica) {
        if (replica instanceof LocalReplica local && local.lineage().isFrozen()) {
            wakeUp.release();
        }
    }

    @Override
    public void close() {
        stop();
        beat.close();
        try {
            thread.join();
            compactor.close();
            mender.close();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void stop() {
        stopping = true;
        wakeUp.release();
    }

    private void run() throws IOException, InterruptedException {
        while (!stopping && !openSaved()) {
            Thread.sleep(RESTING_INTERVAL);
        }
        while (!stopping) {
            guard(this::turn);
            resting = stirredUntil.hasPassed()
                    && replicas.all().stream()
                            .allMatch(replica -> replica.raft().isQuiet());
            Deadline nextTurn = Deadline.atNextMultipleOf(resting ? RESTING_INTERVAL : INTERVAL);
            var _ = wakeUp.tryAcquire(nextTurn.remainingNanos(), TimeUnit.NANOSECONDS);
            wakeUp.drainPermits();
        }
    }

    /** Returns false if the disk has no room for that yet, or cannot read what a replica has promised. */
    private boolean openSaved() throws IOException {
        List<Progress> found;
        try {
            mender.deleteLeftovers();
            found = replicas.openSaved();
        } catch (LostVoteException e) {
            throw e;
        } catch (DamagedReplicaException e) {
            log.warn("This node's replicas wait: {}", e.getMessage());
            return false;
        } catch (IOException | OutOfSpaceException e) {
            if (!OutOfSpaceException.isShownBy(e)) {
                throw e;
            }
            replicas.noteOutOfRoom(e);
            host.reserve().keepRoomForVotes();
            return false;
        }
        host.witnesses().start(found);
        return true;
    }

    /** A heartbeat costs mostly for waking threads with cold caches, so all groups send theirs at the same moment. */
    private void beatTogether() {
        long sleep = Deadline.atNextMultipleOf(QUIET_BEAT_INTERVAL).nanoTime()
                - Deadline.atNextMultipleOf(BEAT_INTERVAL).nanoTime();
        var heartbeats = new BatchedHeartbeats(host, Duration.ofNanos(Math.max(0, sleep)));
        replicas.all().forEach(replica -> replica.raft().beatEarly(heartbeats));
        heartbeats.send();
    }

    /** A flush takes several syncs, for which no failover must wait. */
    private void compactLogs() {
        for (LocalReplica replica : replicas.all()) {
            if (!stopping && replica.raft().isRunning() && !replica.state().isDamaged()) {
                guard(() -> replica.compaction().runIfDue(host.liveness().hasSlowDisk(host.self())));
                guard(replica::extendParity);
            }
        }
    }

    private void turn() throws IOException, NotApplied {
        if (!host.reserve().isFull() && compacting.isDone()) {
            // This throws if the last pass met an error.
            var _ = compacting.resultNow();
            compacting = compactor.submit(this::compactLogs);
        }
        host.reserve().divideAmong(replicas.all().size());
        calledFor.values().removeIf(Deadline::hasPassed);
        ClusterMap map = host.maps().current();
        var expected = new HashSet<>(calledFor.keySet());
        map.groupsOn(host.self()).stream()
                .filter(group ->
                        group.wanted().contains(host.self()) || group.voters().contains(host.self()))
                .forEach(group -> expected.add(group.id()));
        replicas.unmappedSplits().forEach(split -> expected.add(split.child()));
        for (GroupId group : expected) {
            if (!stopping && replicas.get(group).isEmpty()) {
                replicas.create(group);
            }
        }
        replaceDeadLeaders(map);
        replaceSlowLeaders();
        mender.startDueAttempts();
        for (LocalReplica replica : replicas.all()) {
            if (needsReopening(replica)) {
                replicas.reopen(replica);
                continue;
            }
            replica.snapshots().discardIfAbandoned();
            if (!replica.state().isDamaged()) {
                replica.raft().allowForSlowness(mayBeSlow(replica));

                replica.lineage()
                        .pending()
                        .ifPresent(
                                split -> errand(split.child(), new SplitExecutor(host, replicas, replica, split)::run));
            }
            map.group(replica.group()).ifPresent(plan -> steer(replica, plan));
        }
    }

    private boolean mayBeSlow(LocalReplica replica) {
        return host.transport().isReturning() || reliesOnSwampedNodes(replica);
    }

    /** Not while a voter is missing, since the group may then need an election at once. */
    private boolean reliesOnSwampedNodes(LocalReplica replica) {
        CommittedMembers roster = replica.context().roster();
        boolean isSlow = host.liveness().isSwamped(host.self())
                || roster.voters().stream().filter(host.liveness()::isSwamped).count() >= roster.majority();
        return isSlow && roster.voters().stream().noneMatch(host.liveness()::isSuspect);
    }

    private void replaceDeadLeaders(ClusterMap map) {
        var isDead = new HashMap<>(Map.of(host.self(), false));
        for (LocalReplica replica : replicas.all()) {
            replica.leader().ifPresent(leader -> {
                if (isDead.computeIfAbsent(leader, _ -> hasClosedPort(leader, map))) {
                    errand(
                            replica.group(),
                            new FastFailover(host, replica, leader, FastFailover.Cause.CLOSED_PORT)::run);
                } else if (replica.missesLeader() && !mayBeSlow(replica)) {
                    errand(replica.group(), new FastFailover(host, replica, leader, FastFailover.Cause.SILENCE)::run);
                }
            });
        }
    }

    private boolean hasClosedPort(NodeId node, ClusterMap map) {
        return map.member(node)
                .filter(member -> host.transport().isPortClosed(member.address(), Deadline.after(KNOCK_TIMEOUT)))
                .isPresent();
    }

    private void replaceSlowLeaders() {
        var stillSlow = new HashMap<GroupId, Deadline>();
        for (LocalReplica replica : replicas.all()) {
            Optional<NodeId> leader = replica.leader()
                    .filter(node -> !node.equals(host.self())
                            && host.transport().slowSyncTime(node).isPositive());
            if (leader.isPresent()) {
                Deadline due = handOversDue.getOrDefault(replica.group(), Deadline.after(TIME_TO_HAND_OVER));
                stillSlow.put(replica.group(), due);
                if (due.hasPassed() && wouldLeadBetterThan(leader.get())) {
                    errand(
                            replica.group(),
                            new FastFailover(host, replica, leader.get(), FastFailover.Cause.SLOW_DISK)::run);
                }
            }
        }
        handOversDue = stillSlow;
    }

    /** Even a swamped node leads better than a slow disk, and even a slow disk leads better than one that has stalled. */
    private boolean wouldLeadBetterThan(NodeId slowLeader) {
        SlowDiskDetector own = host.transport().ownDisk();
        Duration stalled = STALLED_SYNC.plus(own.syncTime().multipliedBy(2));
        return !host.cannotLead()
                && (own.isBrisk() || host.transport().slowSyncTime(slowLeader).compareTo(stalled) > 0);
    }

    /** A leader may have called for the replica before the map said that it is one of the founders. */
    private boolean needsReopening(LocalReplica replica) throws IOException {
        return !replica.raft().isRunning()
                || replica.hasBadSegment()
                || (replica.applied().getIndex() < 0
                        && replica.raft().electorates().isEmpty()
                        && !replicas.founders(replica.folder()).isEmpty());
    }

    private void steer(LocalReplica replica, GroupPlacement plan) {
        if (replica.raft().isLeader()) {
            var reconciler = new GroupReconciler(host, replica, plan);
            if (reconciler.hasWork()) {
                errand(plan.id(), reconciler::run);
            }
        } else if (!plan.hosts().contains(host.self()) && !calledFor.containsKey(plan.id())) {
            errand(plan.id(), () -> removeIfGroupAgrees(replica));
        }
    }

    private void removeIfGroupAgrees(LocalReplica replica) throws NotApplied, IOException {
        Applied proof = inquiry.stateOf(replica.group(), Deadline.after(INQUIRY_TIMEOUT));
        if (!ReplicaDatabase.rosterOf(proof).names(host.self())) {
            replicas.replacer().remove(replica, proof);
        }
    }

    private void errand(GroupId group, Task task) {
        stirredUntil = Deadline.after(STIRRED_FOR);
        if (onErrand.add(group)) {
            Thread.startVirtualThread(() -> {
                guard(task);
                onErrand.remove(group);
            });
        }
    }

    private void guard(Task task) {
        try {
            task.run();
        } catch (NotApplied _) {
            // A replica closed, or a group did not answer. The next turn tries again.
        } catch (LostVoteException e) {
            host.identity().retire(String.valueOf(e.getMessage()));
        } catch (DamagedReplicaException e) {
            log.warn("A step of the replicas' upkeep will be tried again: {}", e.getMessage());
        } catch (IOException | InterruptedException | RuntimeException e) {
            if (OutOfSpaceException.isShownBy(e)) {
                replicas.noteOutOfRoom(e);
            } else if (!stopping) {
                throw FatalError.stop("cannot look after this node's replicas", e);
            }
        }
    }
}
