package dev.driftwood.replication.replica;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RatisGroups;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Batch;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftServer;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Lets tests in other packages cut one replica off from its group's log. */
public final class Gates {
    private Gates() {}

    /** It gets no more entries or requests for votes until it is restarted. Its node still answers everything else. */
    public static void shut(Replica replica) {
        ((LocalReplica) replica).raft().shutOutPeersIf(() -> true);
    }

    public static LogPosition shutAtEnd(Replica replica) {
        shut(replica);
        return ((LocalReplica) replica).raft().end();
    }

    /** Whoever reads its state waits until this returns, as behind a write that a stalled disk holds up. */
    public static <T> T whileStalled(Replica replica, Callable<T> action) throws Exception {
        synchronized (((LocalReplica) replica).state()) {
            return action.call();
        }
    }

    public static <T> T whileNoParityIsMade(Replica replica, Callable<T> action) throws Exception {
        Field ofLog = LocalReplica.class.getDeclaredField("logParity");
        ofLog.setAccessible(true);
        synchronized (((LocalReplica) replica).state().parity()) {
            synchronized (ofLog.get(replica)) {
                return action.call();
            }
        }
    }

    /** Puts all of its state in a table's file. */
    public static void flush(Replica replica) throws NotApplied {
        ((LocalReplica) replica).state().flush();
    }

    /** Keeps it from flushing its state on a timer, until it is opened again. */
    public static void putOffFlushes(Replica replica) throws ReflectiveOperationException {
        for (String timer : List.of("due", "nextRound")) {
            Field field = LogCompaction.class.getDeclaredField(timer);
            field.setAccessible(true);
            field.set(((LocalReplica) replica).compaction(), Deadline.after(Duration.ofDays(1)));
        }
    }

    /** Puts an empty command in a leader's log, which then applies it as a follower would. It does not wait. */
    public static void commitWithoutTrial(LocalReplica leader, MachineId machine) {
        Batch entry = Batch.newBuilder()
                .addCommands(Command.newBuilder().setMachine(machine.value()))
                .build();
        var _ = leader.raft().leadership().commit(entry, Duration.ZERO);
    }

    /** As one try of a router, which would send a command that is refused again. */
    public static void proposeOnce(Replica leader, MachineId machine, ByteString body, Deadline deadline)
            throws GroupFailure {
        var _ = ((LocalReplica) leader)
                .propose(
                        Command.newBuilder()
                                .setMachine(machine.value())
                                .setBody(body)
                                .build(),
                        deadline);
    }

    /** Whether every file has its parity by now. */
    public static boolean isCovered(Replica replica) {
        try {
            return ((LocalReplica) replica).extendParity();
        } catch (NotApplied _) {
            return false;
        }
    }

    /** Returns the name of the table's file. */
    public static String compactToOneTable(Replica replica) throws ReflectiveOperationException, RocksDBException {
        Field field = ReplicaDatabase.class.getDeclaredField("db");
        field.setAccessible(true);
        var db = (RocksDB) field.get(((LocalReplica) replica).state());
        db.compactRange();
        return db.getLiveFilesMetaData().getFirst().fileName();
    }

    public static void discard(GroupId group, Path folder, LogPosition end) throws IOException {
        new ReplicaFolder(group, folder).discard(end);
    }

    /** As its node does once the group has answered with a state that does not name it. */
    public static void remove(RatisGroups node, Replica replica, Applied proof)
            throws ReflectiveOperationException, IOException {
        Field replicas = RatisGroups.class.getDeclaredField("replicas");
        replicas.setAccessible(true);
        ((LocalReplicas) replicas.get(node)).replacer().remove((LocalReplica) replica, proof);
    }

    public static boolean handOver(Replica leader, NodeId successor) {
        return ((LocalReplica) leader).handOver(successor);
    }

    /** The sets of voters that the replica would ask for votes. */
    public static List<Set<NodeId>> electorates(Replica replica) {
        return ((LocalReplica) replica).raft().electorates();
    }

    public static boolean hasHeadroomFor(Replica leader, long bytes) {
        return ((LocalReplica) leader).raft().leadership().hasHeadroomFor(bytes);
    }

    /** Has its node measure its free space now, and not at the next turn of its upkeep. */
    public static void lookAtDisk(Replica replica) throws ReflectiveOperationException {
        Field host = LocalReplica.class.getDeclaredField("host");
        host.setAccessible(true);
        var _ = ((ReplicaHost) host.get(replica)).reserve().isFull();
    }

    public static Progress progress(Replica replica) {
        return ((LocalReplica) replica).raft().progress();
    }

    public static Applied applied(Replica replica) {
        return ((LocalReplica) replica).applied();
    }

    /** Returns what the task does, having run it while no message was passing. */
    public static <T> T betweenMessages(Replica replica, Supplier<T> task) {
        var result = new ArrayList<T>();
        ((LocalReplica) replica).raft().shutOutPeersIf(() -> !result.add(task.get()));
        // A gate that is shut already does not run it, and lets nothing pass.
        return result.isEmpty() ? task.get() : result.getFirst();
    }

    public static void discardSnapshotIfIdleFor(Replica replica, Duration time) throws IOException {
        ((LocalReplica) replica).snapshots().discardIfIdleFor(time);
    }

    /** Has the log begin after the state, so that a newcomer needs a snapshot. */
    public static void compact(Replica replica) throws NotApplied {
        var local = (LocalReplica) replica;
        Applied flushed = local.state().flush();
        local.raft().noteFlushed(flushed);
        local.raft().dropLogUpTo(flushed.getIndex());
    }

    /** The monitor under which Ratis changes the replica's term, vote and role. */
    public static RaftServer.Division serverOf(Replica replica) throws ReflectiveOperationException {
        Field division = RaftReplica.class.getDeclaredField("division");
        division.setAccessible(true);
        return (RaftServer.Division) division.get(((LocalReplica) replica).raft());
    }
}
