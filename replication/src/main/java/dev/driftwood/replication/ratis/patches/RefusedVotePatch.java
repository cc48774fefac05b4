package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.call;
import static dev.driftwood.replication.ratis.patches.RatisInternals.inner;
import static dev.driftwood.replication.ratis.patches.RatisInternals.method;

import dev.driftwood.replication.ratis.RatisConversions;
import dev.driftwood.replication.ratis.VoteGuard;
import dev.driftwood.replication.wire.Progress;
import java.lang.reflect.Method;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;

/**
 * Lets a replica that has missed a change of members vote. Raft judges a candidate by its term and its log alone. Ratis
 * 3.3.0 also refuses if, in the replica's own configuration, either of them is not a voter. But only a leader can bring
 * that configuration up to date, so a majority with such a replica in it would never elect one.
 *
 * <p>Why this is safe: Ratis still compares the terms and the logs, and still saves the vote. It saves a stranger's
 * under another voter's name, and would give that voter the same vote again. So a replica that has voted in a term
 * takes no more requests in it. Requests must come one at a time.
 */
public record RefusedVotePatch(RaftServer.Division division, VoteGuard standing) {
    private static final Method SET_ROLE = method(inner("RaftServerImpl"), "setRole", RaftPeerRole.class, Object.class);

    public boolean hasVotedInTermOf(RequestVoteRequestProto request) {
        Progress own = standing.progress();
        return !request.getPreVote() && own.getVoted() && own.getTerm() == request.getCandidateTerm();
    }

    /** Returns the request in a form that Ratis will judge on its merits. */
    public RequestVoteRequestProto admit(RequestVoteRequestProto request) {
        stopListening();
        RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        var known = division.getRaftConf().getCurrentPeers().stream()
                .map(RaftPeer::getId)
                .filter(voter -> !voter.equals(division.getId()))
                .toList();
        boolean knowsMore = standing.end().isBefore(RatisConversions.position(request.getCandidateLastEntry()));
        if (!knowsMore || known.isEmpty() || known.contains(candidate)) {
            return request;
        }
        return request.toBuilder()
                .setServerRequest(request.getServerRequest().toBuilder()
                        .setRequestorId(known.getFirst().toByteString()))
                .build();
    }

    /** Call it when a peer's log names this replica as a voter. The method that changes a role is not public. */
    public void stopListening() {
        synchronized (division) {
            if (division.getInfo().isListener()) {
                call(SET_ROLE, division, RaftPeerRole.FOLLOWER, "asked to vote");
            }
        }
    }
}
