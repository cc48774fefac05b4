package dev.driftwood.cluster.consensus.ratis;

import static org.apache.ratis.proto.RaftProtos.RaftPeerRole.FOLLOWER;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.Era;
import dev.driftwood.cluster.consensus.Roster;
import dev.driftwood.cluster.consensus.state.Machines;
import dev.driftwood.cluster.consensus.state.State;
import dev.driftwood.cluster.consensus.wire.Batch;
import dev.driftwood.cluster.consensus.witness.LogPosition;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.KeyHash;
import dev.driftwood.cluster.transport.CallFailed;
import java.io.IOException;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;

/** The steps by which a group is revived. Raft allows none of them, so only an operator's word can justify them. */
public final class LastCopy {
    private LastCopy() {}

    /** Takes all of the log as committed, and stops listening to peers. */
    public static boolean applyWholeLog(Raft raft, Deadline deadline) throws CallFailed {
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
    public static boolean applyLogTo(State copy, Raft raft, KeyHash hash, Machines machines) throws IOException {
        long end = raft.end().index();
        for (long index = copy.applied().getIndex() + 1;
                index <= end && !copy.lineage().isFrozenFor(hash);
                index++) {
            LogEntryProto entry = raft.entryAt(index);
            if (entry == null) {
                return false;
            }
            if (entry.hasConfigurationEntry()) {
                Applier.applyConfiguration(copy, entry);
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
    public static void appointSoleVoter(State state, NodeId voter, long reported, Era present) {
        long term = state.applied().getTerm();
        long index = Era.of(Math.max(reported, state.applied().getIndex()))
                .next(present)
                .firstIndex();
        LogEntryProto entry = LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addPeers(RatisTerms.peers(Set.of(voter), FOLLOWER)
                                .getFirst()
                                .getRaftPeerProto()))
                .build();
        state.applyConfiguration(term, index, RatisTerms.bytes(entry), new Roster(index, Set.of(voter), Set.of()));
    }
}
