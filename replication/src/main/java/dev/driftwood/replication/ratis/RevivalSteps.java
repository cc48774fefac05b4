package dev.driftwood.replication.ratis;

import static org.apache.ratis.proto.RaftProtos.RaftPeerRole.FOLLOWER;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.MachineRegistry;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.TableScrub;
import dev.driftwood.replication.wire.Batch;
import dev.driftwood.replication.wire.Command;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;

/** The steps by which a group is revived. Raft allows none of them, so only an operator's word can justify them. */
public final class RevivalSteps {
    private RevivalSteps() {}

    /** A replica's log, whether or not the replica is running. */
    @FunctionalInterface
    public interface Log {
        /** Passes on the entries that follow on from that one, in order, committed or not. */
        void readAfter(long index, Consumer<LogEntryProto> reader) throws IOException;
    }

    public static Log logOf(RaftReplica raft) {
        return (after, reader) -> {
            long end = raft.end().index();
            for (long index = after + 1; index <= end; index++) {
                LogEntryProto entry = raft.entryAt(index);
                if (entry == null) {
                    return;
                }
                reader.accept(entry);
            }
        };
    }

    /** Takes the log as committed in a copy of its state, since any of it may be, but only as far as the shard had that hash. */
    public static void applyLogTo(ReplicaDatabase copy, Log log, KeyHash hash, MachineRegistry machines)
            throws IOException {
        var isProvedDamaged = new AtomicBoolean();
        log.readAfter(copy.applied().getIndex(), entry -> {
            if (!copy.lineage().isFrozenFor(hash)) {
                try {
                    apply(entry, copy, machines);
                } catch (DamagedReplicaException e) {
                    // An error that has passed must cost nothing.
                    if (!isProvedDamaged.getAndSet(true) && TableScrub.passes(copy)) {
                        throw e;
                    }
                    applyAroundDamage(entry, copy, machines);
                }
            }
        });
    }

    /** Gives up just the commands that need a damaged row. */
    private static void applyAroundDamage(LogEntryProto entry, ReplicaDatabase copy, MachineRegistry machines) {
        var commands = new ArrayList<>(commandsIn(entry));
        try {
            OptionalInt bad = copy.firstToMeetDamage(commands, machines);
            while (bad.isPresent()) {
                commands.remove(bad.getAsInt());
                bad = copy.firstToMeetDamage(commands, machines);
            }
        } catch (NotApplied e) {
            throw new DamagedReplicaException(String.valueOf(e.getMessage()));
        }
        var _ = copy.apply(entry.getTerm(), entry.getIndex(), commands, machines);
    }

    public static void apply(LogEntryProto entry, ReplicaDatabase copy, MachineRegistry machines) {
        if (entry.hasConfigurationEntry()) {
            RatisStateMachine.applyConfiguration(copy, entry);
        } else {
            var _ = copy.apply(entry.getTerm(), entry.getIndex(), commandsIn(entry), machines);
        }
    }

    public static List<Command> commandsIn(LogEntryProto entry) {
        try {
            return Batch.parseFrom(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer())
                    .getCommandsList();
        } catch (InvalidProtocolBufferException e) {
            throw new DamagedReplicaException("entry " + entry.getIndex() + " is unreadable: " + e.getMessage());
        }
    }

    /** Begins a new epoch, in a state that has no log and no server. */
    public static void appointSoleVoter(ReplicaDatabase state, NodeId voter, RecoveryEpoch epoch) {
        long term = state.applied().getTerm();
        long index = epoch.firstIndex();
        LogEntryProto entry = LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addPeers(RatisConversions.peers(Set.of(voter), FOLLOWER)
                                .getFirst()
                                .getRaftPeerProto()))
                .build();
        state.applyConfiguration(
                term, index, RatisConversions.bytes(entry), new CommittedMembers(index, Set.of(voter), Set.of()));
    }
}
