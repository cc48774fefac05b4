package dev.driftwood.replication.ratis;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.state.ReplicaDatabase;
import java.time.Duration;
import java.util.Set;
import org.apache.ratis.server.RaftServer;

/**
 * Among several voters an entry is committed only by replies, which wait for the witnesses. A group's only voter needs no
 * reply, so Ratis commits its entries as soon as they are synced. They count only once they are applied, which waits for
 * the witnesses here, and for the {@link SoleVoterCommitMark}. So no state, and nothing that reads one, is ever ahead of them.
 */
final class SoleVoterCommitGuard {
    private static final Duration PATIENCE = Duration.ofMillis(100);

    private final NodeId self;
    private final RaftServer.Division division;
    private final ReplicaDatabase state;
    private final VoteGuard voteGuard;
    private final SoleVoterCommitMark mark;
    private volatile long witnessed = -1;

    SoleVoterCommitGuard(
            NodeId self,
            RaftServer.Division division,
            ReplicaDatabase state,
            VoteGuard voteGuard,
            SoleVoterCommitMark mark) {
        this.mark = mark;
        this.self = self;
        this.division = division;
        this.state = state;
        this.voteGuard = voteGuard;
    }

    /** Whether this replica may have committed entries by itself that it has yet to apply. */
    static boolean isAlone(NodeId self, RaftServer.Division division, ReplicaDatabase state) {
        Set<NodeId> alone = Set.of(self);
        var latest = division.getRaftConf().getCurrentPeers();
        return state.context().roster().voters().equals(alone)
                || (latest.size() == 1 && RatisConversions.nodes(latest).equals(alone));
    }

    boolean isAlone() {
        return isAlone(self, division, state);
    }

    /** Whether a committed entry counts. It waits a moment for that, on the applying thread. */
    boolean awaitCounts(long index) {
        if (index <= witnessed || !isAlone()) {
            return true;
        }
        Deadline deadline = Deadline.after(PATIENCE);
        long committed = Math.max(index, division.getRaftLog().getLastCommittedIndex());
        if (voteGuard.isCleared()
                && voteGuard.awaitTold(division.getInfo().getCurrentTerm(), committed, deadline)
                && mark.write(committed)) {
            witnessed = committed;
            return true;
        }
        deadline.pause(PATIENCE);
        return false;
    }

    boolean isRunning() {
        return !division.getInfo().getLifeCycleState().isClosingOrClosed();
    }
}
