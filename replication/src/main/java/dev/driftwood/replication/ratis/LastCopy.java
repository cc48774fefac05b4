package dev.driftwood.replication.ratis;

import static org.apache.ratis.proto.RaftProtos.RaftPeerRole.FOLLOWER;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.state.MachineRegistry;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.wire.Batch;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;

/** The steps by which a group is revived. Raft allows none of them, so only an operator's word can justify them. */
public final class LastCopy {
    private LastCopy() {}

    /** Takes all of the log as committed, and stops listening to peers. */
    public static boolean applyWholeLog(RaftReplica raft, Deadline deadline) throws CallFailed {
        LogPosition end = raft.end();
        raft.forgetLeadersHistories();
        raft.hear(new NodeId("operator", 0), Math.max(raft.term(), end.term()) + 1, end);
        return raft.awaitApplied(end.index(), deadline)
                && raft.shutOutPeersIf(() -> raft.end().equals(end));
    }

    /**
     * Takes the log as committed only in a copy of the replica's state, and only as far as the shard had that hash. Returns
     * whether the copy has its rows.
     */
    public static boolean applyLogTo(ReplicaDatabase copy, RaftReplica raft, KeyHash hash, MachineRegistry machines)
            throws IOException {
        long end = raft.end().index();
        for (long index = copy.applied().getIndex() + 1;
                index <= end && !copy.lineage().isFrozenFor(hash);
                index++) {
            LogEntryProto entry = raft.entryAt(index);
            if (entry == null) {
                return false;
            }
            if (entry.hasConfigurationEntry()) {
                RatisStateMachine.applyConfiguration(copy, entry);
            } else {
                var batch = Batch.parseFrom(
                        entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
                var _ = copy.apply(entry.getTerm(), index, batch.getCommandsList(), machines);
            }
        }
        return copy.lineage().hasRowsOf(hash);
    }

    /**
     * Begins a new era, in a state that has no log and no server.
     *
     * @param reported an index that the map has of this group, which may be from an era that this replica has missed
     * @param present the era that the clock shows
     */
    public static void appointSoleVoter(ReplicaDatabase state, NodeId voter, long reported, RecoveryEpoch present) {
        long term = state.applied().getTerm();
        long index = RecoveryEpoch.of(Math.max(reported, state.applied().getIndex()))
                .next(present)
                .firstIndex();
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
