package dev.driftwood.cluster.consensus.ratis;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.state.State;
import dev.driftwood.cluster.identity.NodeId;
import java.time.Duration;
import java.util.Set;
import org.apache.ratis.server.RaftServer;

/**
 * Among several voters an entry is committed only by replies, which wait for the witnesses. A group's only voter needs no
 * reply, so Ratis commits its entries as soon as they are synced. They count only once they are applied, which waits for
 * the witnesses here. So no state, and nothing that reads one, is ever ahead of them.
 */
final class SoleVoter {
    private static final Duration PATIENCE = Duration.ofMillis(100);

    private final NodeId self;
    private final RaftServer.Division division;
    private final State state;
    private final Standing standing;
    private volatile long witnessed = -1;

    SoleVoter(NodeId self, RaftServer.Division division, State state, Standing standing) {
        this.self = self;
        this.division = division;
        this.state = state;
        this.standing = standing;
    }

    /** Whether this replica may have committed entries by itself that it has yet to apply. */
    static boolean isAlone(NodeId self, RaftServer.Division division, State state) {
        Set<NodeId> alone = Set.of(self);
        var latest = division.getRaftConf().getCurrentPeers();
        return state.context().roster().voters().equals(alone)
                || (latest.size() == 1 && RatisTerms.nodes(latest).equals(alone));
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
        if (standing.isCleared() && standing.awaitTold(division.getInfo().getCurrentTerm(), committed, deadline)) {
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
