package dev.driftwood.cluster.consensus.replica;

import dev.driftwood.cluster.consensus.Replica;
import dev.driftwood.cluster.consensus.ratis.Raft;
import dev.driftwood.cluster.identity.NodeId;
import java.lang.reflect.Field;
import org.apache.ratis.server.RaftServer;

/** Lets tests in other packages cut one replica off from its group's log. */
public final class Gates {
    private Gates() {}

    /** It gets no more entries or requests for votes until it is restarted. Its node still answers everything else. */
    public static void shut(Replica replica) {
        ((LocalReplica) replica).raft().shutOutPeersIf(() -> true);
    }

    public static boolean handOver(Replica leader, NodeId successor) {
        return ((LocalReplica) leader).handOver(successor);
    }

    /** The monitor under which Ratis changes the replica's term, vote and role. */
    public static RaftServer.Division serverOf(Replica replica) throws ReflectiveOperationException {
        Field division = Raft.class.getDeclaredField("division");
        division.setAccessible(true);
        return (RaftServer.Division) division.get(((LocalReplica) replica).raft());
    }
}
