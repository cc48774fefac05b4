package dev.driftwood.replication.replica;

import dev.driftwood.base.FatalError;
import dev.driftwood.base.FileTree;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.ratis.PriorIncarnation;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.OutOfSpaceException;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.witness.LogPosition;
import dev.driftwood.replication.witness.PromiseVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The changes that do away with a replica's log and state. They take turns with those of {@link LocalReplicas}, under its monitor. */
record ReplicaReplacer(ReplicaHost host, LocalReplicas replicas) {
    private static final Logger log = LoggerFactory.getLogger(ReplicaReplacer.class);

    /** Empties a damaged replica, unless it has left the term of the leader that is to send it the state. */
    void discard(GroupId group, long term) throws IOException {
        synchronized (replicas) {
            ReplicaFolder folder = replicas.folder(group);
            Optional<LocalReplica> replica = replicas.opened(group).filter(replicas::isCurrent);
            if (replica.isPresent() && replicas.damaged().contains(group)) {
                discard(replica.get(), term);
            } else if (replicas.isUnreadable(group)
                    && folder.log().progressWithoutLog().getTerm() <= term) {
                replicas.startOver(folder, PriorIncarnation.UNKNOWN_END);
            }
        }
    }

    private void discard(LocalReplica replica, long term) throws IOException {
        RaftReplica raft = replica.raft();
        if (raft.shutOutPeersIf(() -> raft.term() == term)) {
            LogPosition end = raft.end();
            boolean coversAll = raft.hasCaughtUp() && raft.isRunning();
            replicas.close(replica);
            // In a later term it may have led meanwhile, and so have added to its log.
            boolean isFinal = coversAll && raft.term() == term;
            replicas.startOver(replica.folder(), isFinal ? end : PriorIncarnation.UNKNOWN_END);
        }
    }

    /** Gives a replica that is still damaged a sound state, from which its log carries on. Returns whether it has. */
    boolean replaceState(ReplicaFolder folder, Path sound) throws IOException {
        synchronized (replicas) {
            Optional<LocalReplica> replica = replicas.opened(folder.group()).filter(replicas::isCurrent);
            if (replica.isPresent() && replicas.damaged().contains(folder.group())) {
                replicas.closeToReopen(replica.get());
            } else if (!replicas.isUnreadable(folder.group())) {
                return false;
            }
            log.warn("Replacing the damaged state of {} with one made from what is sound", folder.group());
            folder.replaceState(sound);
            replicas.openWithNewState(folder);
            return true;
        }
    }

    /**
     * Replaces a replica's log and state with the snapshot that it has received, unless it holds that much already.
     *
     * @param leadersEnd where the sender's log ended
     */
    boolean install(LocalReplica replica, LogPosition snapshot, LogPosition leadersEnd) {
        synchronized (replicas) {
            if (!replicas.isCurrent(replica)) {
                return false;
            }
            try {
                if (replica.raft().shutOutPeersIf(() -> !replica.raft().holds(snapshot))) {
                    log.info("Replacing {} with a snapshot of entry {}", replica.group(), snapshot.index());
                    // One whose files have vanished is no better off than one that has discarded them.
                    boolean hasLostAll = replica.raft().end().index() < 0
                            && !host.witnesses().maySupport(replica.group(), snapshot);
                    boolean isNeeded = replica.raft().end().index() >= 0
                            && holdsAMissedChild(replica, splitsOfSnapshot(replica.folder()));
                    replicas.close(replica);
                    if (isNeeded) {
                        replica.folder().keep();
                    }
                    if (hasLostAll || replica.folder().predecessor().endIsUnknown()) {
                        replica.folder().noteDiscardedUpTo(leadersEnd);
                    }
                    replica.folder().adoptIncoming();
                    FileTree.delete(replica.folder().received());
                    replicas.openWithNewState(replica.folder());
                } else {
                    replica.snapshots().discard();
                }
                return true;
            } catch (IOException | OutOfSpaceException e) {
                if (OutOfSpaceException.isShownBy(e)) {
                    replicas.noteOutOfRoom(e);
                    return false;
                }
                throw FatalError.stop("cannot install a snapshot of " + replica.group(), e);
            }
        }
    }

    /**
     * Sets the replica aside, if there is one, and leaves the promise to support only a candidate from that epoch or a later
     * one. To the rest of this node that is a removal, with the epoch's first entry as the proof.
     */
    void fence(GroupId group, RecoveryEpoch epoch) throws IOException, NotApplied {
        synchronized (replicas) {
            replicas.checkIsOpen();
            ReplicaFolder folder = replicas.folder(group);
            LocalReplica replica = replicas.opened(group).orElse(null);
            Progress last = folder.past().orElse(PromiseVerifier.none(group.value()));
            if (replica != null) {
                replica.raft().shutOutPeersIf(() -> true);
                boolean isDamaged = replica.isDamaged();
                boolean isEmpty = replica.raft().end().index() < 0;
                last = lastProgressOf(replica);
                replicas.close(replica);
                if (isDamaged && !isEmpty) {
                    folder.discard(PriorIncarnation.UNKNOWN_END);
                } else if (!isEmpty) {
                    folder.keep();
                }
            } else if (replicas.isUnreadable(group)) {
                last = folder.log().progressWithoutLog().toBuilder()
                        .setLastIndex(-1)
                        .build();
                // The entries beyond its damage are of no use to a revival, but may be to an operator.
                folder.setAside();
                folder.keep();
            } else if (!Files.exists(folder.path())) {
                if (host.maps().current().groupsOn(host.self()).stream()
                        .noneMatch(hosted -> hosted.id().equals(group))) {
                    return;
                }
                folder.prepare();
            }
            folder.remove(removedAt(new LogPosition(0, epoch.firstIndex()), last));
            replicas.noteRemoved(group);
        }
    }

    @FunctionalInterface
    interface FirstState {
        void makeIn(Path folder) throws IOException, NotApplied;
    }

    /** Starts a group that has been {@linkplain #fence fenced}. Its state appears in one step, and is by then in the new epoch. */
    void restart(GroupId group, FirstState state) throws IOException, NotApplied {
        synchronized (replicas) {
            replicas.checkIsOpen();
            LocalReplica empty = replicas.opened(group).orElse(null);
            if (empty != null) {
                if (!empty.raft().shutOutPeersIf(() -> empty.raft().end().index() < 0)) {
                    throw new NotApplied(group + " has a state here by now");
                }
                replicas.close(empty);
            }
            ReplicaFolder folder = replicas.folder(group);
            folder.prepare();
            state.makeIn(folder.incoming());
            folder.adoptIncoming();
            replicas.openWithNewState(folder);
        }
    }

    /** Whether the replica has the rows of a child that was split off by then, and that this node has nothing else of. */
    private boolean holdsAMissedChild(LocalReplica replica, SplitState later) {
        return !replica.isDamaged()
                && replica.raft().end().index() >= 0
                && later.splits().stream()
                        .anyMatch(split -> replica.lineage()
                                        .hasRowsOf(new KeyHash(split.range().first()))
                                && replicas.lacks(split.child()));
    }

    private SplitState splitsOfSnapshot(ReplicaFolder folder) {
        try (var snapshot = new ReplicaDatabase(folder.group(), folder.incoming(), host.memory())) {
            return snapshot.lineage();
        }
    }

    /**
     * Deletes a replica that {@code proof}, a committed state of its group, does not name. A log that goes beyond the
     * proof is kept, since the member may have been asked back, or have revived the group.
     */
    void remove(LocalReplica replica, Applied proof) throws IOException {
        synchronized (replicas) {
            var proven = new LogPosition(proof.getTerm(), proof.getIndex());
            if (replicas.isCurrent(replica)
                    && replica.raft()
                            .shutOutPeersIf(() -> LogPosition.BY_AGE.compare(
                                            proven, replica.raft().end())
                                    >= 0)) {
                log.info("Deleting the replica of {}, which has moved away", replica.group());
                Progress last = lastProgressOf(replica);
                boolean isNeeded = holdsAMissedChild(replica, new SplitState(proof.getFamily()));
                replicas.close(replica);
                if (isNeeded) {
                    replica.folder().keep();
                }
                replica.folder().remove(removedAt(proven, last));
            }
        }
    }

    private static Progress lastProgressOf(LocalReplica replica) throws IOException {
        return replica.folder().predecessor().endIsUnknown()
                ? replica.raft().progress()
                : LocalReplicas.extent(replica);
    }

    private static Progress removedAt(LogPosition proof, Progress last) {
        return last.toBuilder()
                .clearVoters()
                .clearIsCatchingUp()
                .setLastTerm(proof.term())
                .setCommitted(proof.index())
                .setLastIndex(Math.max(last.getLastIndex(), proof.index()))
                .build();
    }
}
