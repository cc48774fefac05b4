package dev.driftwood.replication.ratis;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.ratis.patches.FollowerProgressPatch;
import dev.driftwood.replication.ratis.patches.IdleWakeUpPatch;
import dev.driftwood.replication.wire.Pulse;
import dev.driftwood.replication.wire.Rest;
import dev.driftwood.replication.witness.WitnessProtocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.ratis.util.Timestamp;

/**
 * One round of heartbeats, in one message for each peer, that waits for no disk and no witness. It is for two kinds of
 * follower. One is at rest: it has said that it holds the leader's whole log and knows it to be committed, so that a
 * heartbeat could tell it nothing. The other has an {@linkplain AppendInFlight overdue append}, behind which Ratis's own
 * heartbeat would wait.
 *
 * <p>In a large cluster two nodes share few groups, so sharing messages saves little. What does is that a group which has
 * been quiet for a while also sleeps: its timers are stopped until a later round. That is added to the time that it
 * takes to replace a leader which has fallen silent, unless its port is closed or its followers' nodes call it.
 *
 * <p>Why this is safe: a pulse moves two timers and nothing else. They are the follower's election timer and the
 * leader's record of when it was last answered, and neither votes, commits nor reads rely on a timer.
 *
 * <p>Why it hides no failure: it moves them only where a heartbeat would have. The follower confirms a group only if
 * it still follows the sender, in that term and at that entry, and could acknowledge a heartbeat now. For a group that
 * is not confirmed, Ratis's own heartbeat falls due as if there had been no pulse. An overdue append is confirmed by a
 * follower that is in no later term. It is named only while the call for it is open, and until the leader's own disk has
 * outlasted {@link WitnessProtocol#LONGEST_ROUND}.
 */
public final class BatchedHeartbeats {
    public static final Rpc<Pulse, Pulse> RPC =
            Rpc.of("raft.pulse", TrafficClass.CONSENSUS, Pulse.parser(), Pulse.parser());

    private final ReplicaHost host;
    private final Map<NodeId, Map<Integer, Sleeper>> sleepers = new HashMap<>();

    private final Duration sleep;

    private record Sleeper(Rest rest, FollowerProgressPatch follower, Timestamp lastAnswer) {}

    /** @param sleep how much later than the next round comes the one that quiet groups wait for */
    public BatchedHeartbeats(ReplicaHost host, Duration sleep) {
        this.sleep = sleep;
        this.host = host;
    }

    void add(NodeId peer, Rest rest, FollowerProgressPatch follower, boolean isQuiet) {
        Rest told = isQuiet
                ? rest.toBuilder().setSleepMillis((int) sleep.toMillis()).build()
                : rest;
        sleepers.computeIfAbsent(peer, _ -> new HashMap<>())
                .put(
                        rest.getGroup(),
                        new Sleeper(told, follower, follower.info().getLastRpcResponseTime()));
    }

    /** Ends the round, without waiting for any peer. */
    public void send() {
        sleepers.forEach((peer, groups) -> Thread.startVirtualThread(() -> exchange(peer, groups)));
    }

    /** Replies with the groups that {@code confirms} accepts. A full disk is news, which only a heartbeat carries. */
    public static Pulse answer(ReplicaHost host, NodeId sender, Pulse request, Predicate<Rest> confirms) {
        host.witnesses().peers().add(sender, request.getCounter());
        Pulse.Builder reply = Pulse.newBuilder().setCounter(host.witnesses().counter());
        if (isFit(host) && !host.reserve().wasFull()) {
            for (Rest rest : request.getGroupsList()) {
                if (confirms.test(rest)) {
                    reply.addGroups(rest);
                }
            }
        }
        return reply.build();
    }

    private void exchange(NodeId peer, Map<Integer, Sleeper> groups) {
        if (!isFit(host)) {
            return;
        }
        Pulse.Builder request = Pulse.newBuilder().setCounter(host.witnesses().counter());
        groups.values().forEach(sleeper -> request.addGroups(sleeper.rest()));
        try {
            Deadline deadline = Deadline.after(RatisSettings.SHORTEST_ELECTION_TIMEOUT);
            Pulse reply = host.transport().call(peer, RPC, request.build(), deadline);
            host.witnesses().peers().add(peer, reply.getCounter());
            for (Rest confirmed : reply.getGroupsList()) {
                Sleeper sleeper = groups.get(confirmed.getGroup());
                if (sleeper != null && isFit(host)) {
                    // An append that has been answered meanwhile may have woken the follower again.
                    IdleWakeUpPatch.expectNoAnswer(
                            sleeper.follower().info(),
                            sleeper.lastAnswer(),
                            Duration.ofMillis(confirmed.getSleepMillis()));
                }
            }
        } catch (CallFailed _) {
            // Ratis has sent heartbeats of its own by now, or is about to.
        }
    }

    private static boolean isFit(ReplicaHost host) {
        return host.witnesses().isVouchedFor();
    }
}
