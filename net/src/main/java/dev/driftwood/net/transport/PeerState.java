package dev.driftwood.net.transport;

import dev.driftwood.net.transport.wire.Condition;
import dev.driftwood.net.transport.wire.Head;
import java.time.Duration;
import java.util.Optional;

/**
 * One row of the {@link PeerTable}, at one moment. It is a hint, and can be wrong both ways.
 *
 * @param silence for how long the peer has owed an answer and sent nothing at all
 * @param isUnresponsive whether that has gone on for {@link PeerTable#UNRESPONSIVE}, or its connection has failed
 * @param report what it last said of itself, unless that was long ago
 * @param isCurrent whether it said that a moment ago
 * @param hasHadSlowDisk whether it has reported slow syncs in the last few seconds
 */
public record PeerState(
        Duration silence, boolean isUnresponsive, Head report, boolean isCurrent, boolean hasHadSlowDisk) {
    static final PeerState UNKNOWN = new PeerState(Duration.ZERO, false, Head.getDefaultInstance(), false, false);

    /** For what a node says of itself. */
    static PeerState ofSelf(Head report) {
        return new PeerState(Duration.ZERO, false, report, true, false);
    }

    /** Whether it has missed a heartbeat. That is reason enough to ask another node, or to elect one. */
    public boolean isLate() {
        return isUnresponsive || silence.compareTo(PeerTable.LATE) >= 0;
    }

    public Condition condition() {
        return report.getCondition();
    }

    /** For how long its replica of the group has had no leader that can commit, if it has just said so. */
    public Optional<Duration> timeWithoutLeader(int group) {
        return Optional.ofNullable(report.getReplicas().getLeaderlessMillisMap().get(group))
                .filter(_ -> isCurrent)
                .map(Duration::ofMillis);
    }

    /** Whether it has just said that its replica of the group has a leader. */
    public boolean hasLeader(int group) {
        return isCurrent && report.hasReplicas() && !report.getReplicas().containsLeaderlessMillis(group);
    }
}
