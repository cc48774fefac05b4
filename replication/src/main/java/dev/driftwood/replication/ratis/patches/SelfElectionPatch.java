package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.call;
import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.inner;
import static dev.driftwood.replication.ratis.patches.RatisInternals.method;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;

/**
 * Keeps a replica from electing itself while it catches up through a time when it was its group's only voter. Ratis then
 * asks nobody for a vote, so nothing else could stop it from leading with the data of that time. One thread at a time uses it.
 */
public final class SelfElectionPatch {
    private static final Field ROLE = field(inner("RaftServerImpl"), "role");
    private static final Field ELECTION = field(inner("RoleInfo"), "leaderElection");
    private static final Method SET_PAUSE = method(inner("RoleInfo"), "setLeaderElectionPause", boolean.class);
    private static final Method START =
            method(inner("RoleInfo"), "startLeaderElection", inner("RaftServerImpl"), boolean.class);

    private final RaftServer.Division division;
    private boolean isPaused;

    public SelfElectionPatch(RaftServer.Division division) {
        this.division = division;
    }

    public void begin() {
        isPaused = true;
        call(SET_PAUSE, read(ROLE, division), true);
    }

    /** A leader never removes itself, so an entry of its log in which this replica is alone is from the past. */
    public void beginIfLeftAloneBy(List<LogEntryProto> entries) {
        for (LogEntryProto entry : entries) {
            var voters = entry.getConfigurationEntry().getPeersList();
            if (voters.size() == 1
                    && voters.getFirst().getId().equals(division.getId().toByteString())
                    && entry.getIndex() >= division.getRaftLog().getNextIndex()) {
                begin();
            }
        }
    }

    public void endUnlessAlone() {
        if (isPaused && division.getRaftConf().getCurrentPeers().size() != 1) {
            end();
        }
    }

    /** A replica whose timer has run out meanwhile is a candidate without an election. */
    public void end() {
        if (!isPaused) {
            return;
        }
        isPaused = false;
        Object role = read(ROLE, division);
        synchronized (division) {
            call(SET_PAUSE, role, false);
            if (division.getInfo().isAlive()
                    && division.getInfo().isCandidate()
                    && ((AtomicReference<?>) read(ELECTION, role)).get() == null) {
                call(START, role, division, false);
            }
        }
    }
}
