package dev.driftwood.replication.replica;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FileTree;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.DiskLevel;
import dev.driftwood.replication.wire.Status;
import dev.driftwood.replication.wire.StatusRequest;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the replicas that this node has set aside: damaged ones, and those of retired members. Only a revival reads
 * them, but an operator may want to, so each is kept for a day unless the disk is short of room.
 *
 * <p>Why this never deletes the last copy of saved data: a copy goes only after its group, and every shard that was split
 * off it, has answered a linearizable read, and its voters each hold a replica up to that
 * point, and have read all of its state against its checksums. Every saved write is in that state, with two exceptions, in which the copy is kept for good. A group that was
 * revived may have lost writes. And a member of another cluster had groups with the same numbers but other data, so each
 * member notes its cluster in its folder.
 *
 * <p>A copy that was kept for a revival goes as soon as that holds, revived or not: the revival found none that had more.
 * But it may have passed over one that is damaged, so such a one stays, among the damaged.
 *
 * @param clock only decides when the day is over
 */
public record DiscardedCopyCollector(
        ReplicaHost host, ReplicaMaintenance.Inquiry inquiry, InstantSource clock, MonotonicClock timer)
        implements PeriodicTask.Round {
    public static final Duration INTERVAL = Duration.ofSeconds(5);

    private static final Logger log = LoggerFactory.getLogger(DiscardedCopyCollector.class);
    private static final Duration KEPT_FOR = Duration.ofDays(1);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final String BEING_DELETED = "deleting";
    private static final int LEAST_SOUND_COPIES = 2;

    @Override
    public void run() throws IOException {
        ClusterMap map = host.maps().current();
        if (!map.isFounded()) {
            return;
        }
        Path stateDir = host.identity().stateDir();
        for (ReplicaFolder folder : ReplicaFolder.allIn(stateDir)) {
            for (Path damaged : folder.damagedCopies()) {
                collect(damaged, List.of(folder));
            }
            FileTree.delete(folder.path().resolve(BEING_DELETED));
            List<ReplicaFolder> kept = folder.keptCopies();
            if (!kept.isEmpty() && isWhole(folder.group(), true)) {
                for (ReplicaFolder copy : kept) {
                    release(copy, folder);
                }
            }
        }
        for (Path retired : host.identity().retiredFolders()) {
            List<ReplicaFolder> replicas = ReplicaFolder.allIn(retired);
            if (replicas.isEmpty() || belongedTo(map, retired)) {
                collect(retired, replicas);
            }
        }
        if (!Files.exists(clusterFile(stateDir).path())) {
            clusterFile(stateDir).replace(noteOfCluster(map));
        }
    }

    private static void release(ReplicaFolder kept, ReplicaFolder folder) throws IOException {
        File[] files = Objects.requireNonNullElse(kept.state().toFile().listFiles(), new File[0]);
        if (new CopyVerifier().areSound(Stream.of(files).map(File::toPath).toList(), false)) {
            log.info("Deleting {}, since its group is whole", kept.path());
            // Half of it must not pass for a copy.
            FileTree.delete(Files.move(kept.path(), folder.path().resolve(BEING_DELETED)));
        } else {
            Files.move(kept.path(), folder.unusedNameForDamaged());
        }
    }

    static boolean belongedTo(ClusterMap map, Path retired) {
        try {
            return clusterFile(retired)
                    .read()
                    .filter(its -> Arrays.equals(its, noteOfCluster(map)))
                    .isPresent();
        } catch (IOException _) {
            // Another release wrote it, or it cannot be read. That must not hold up the other folders.
            return false;
        }
    }

    private void collect(Path copy, List<ReplicaFolder> replicas) throws IOException {
        boolean isDue = isShortOfRoom()
                || Files.getLastModifiedTime(copy).toInstant().plus(KEPT_FOR).isBefore(clock.instant());
        if (isDue && replicas.stream().allMatch(replica -> isWhole(replica.group(), false))) {
            log.info("Deleting {}, since other replicas hold all of its data", copy);
            // The note of its cluster goes last, so that a deletion which is cut short can be finished.
            FileTree.delete(copy.resolve("groups"));
            FileTree.delete(copy);
        }
    }

    /** A majority will do on a disk that is short of room, since the copy may be what keeps its own replica out. */
    private boolean isWhole(GroupId group, boolean mayBeRevived) {
        Applied state;
        try {
            state = inquiry.stateOf(group, Deadline.after(CALL_TIMEOUT));
        } catch (NotApplied _) {
            return false;
        }
        CommittedMembers roster = ReplicaDatabase.rosterOf(state);
        int needed = isShortOfRoom() ? roster.majority() : roster.voters().size();
        return (mayBeRevived || RecoveryEpoch.of(state.getIndex()).number() == 0)
                && areSound(roster.voters(), Math.max(LEAST_SOUND_COPIES, needed), group, state)
                && state.getFamily().getChildrenList().stream()
                        .allMatch(child -> isWhole(GroupId.of(child.getGroup()), mayBeRevived));
    }

    /** Nobody is made to read its state unless enough claim to have it. */
    private boolean areSound(Set<NodeId> voters, int needed, GroupId group, Applied state) {
        List<NodeId> claiming =
                voters.stream().filter(voter -> holds(voter, group, state)).toList();
        var holders = new PeerSalvageClient(host, group, timer, Thread.currentThread()::isInterrupted);
        return claiming.size() >= needed
                && claiming.stream().filter(holders::hasSoundState).count() >= needed;
    }

    private boolean holds(NodeId voter, GroupId group, Applied state) {
        var request = StatusRequest.newBuilder().setGroup(group.value()).build();
        try {
            Status status = host.transport().call(voter, LocalReplica.WHO_LEADS, request, Deadline.after(CALL_TIMEOUT));
            return status.getSound()
                    && status.getLastTerm() >= state.getTerm()
                    && status.getLastIndex() >= state.getIndex();
        } catch (CallFailed _) {
            return false;
        }
    }

    private boolean isShortOfRoom() {
        return host.reserve().level() != DiskLevel.ROOMY;
    }

    private static byte[] noteOfCluster(ClusterMap map) {
        return ByteBuffer.allocate(Long.BYTES).putLong(map.cluster()).array();
    }

    private static ChecksummedFile clusterFile(Path stateDir) {
        return FormatVersion.checksummedFile(stateDir.resolve("cluster"));
    }
}
