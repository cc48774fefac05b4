package dev.driftwood.cluster.consensus.replica;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.GroupFailure;
import dev.driftwood.cluster.consensus.NotApplied;
import dev.driftwood.cluster.consensus.Split;
import dev.driftwood.cluster.consensus.ratis.ReplicaHost;
import dev.driftwood.cluster.consensus.state.Lineage;
import dev.driftwood.cluster.consensus.wire.Command;
import dev.driftwood.cluster.consensus.wire.StatusRequest;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.transport.CallFailed;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One turn of a frozen replica's work on its split: it seeds the child on this node, and if it leads, has the child elect
 * a leader and then ends the split. It keeps nothing between turns, so any replica carries on after any crash. {@link
 * Lineage} says why that is safe.
 */
record Birth(ReplicaHost host, Replicas replicas, LocalReplica parent, Split split) {
    private static final Logger log = LoggerFactory.getLogger(Birth.class);

    /** A founder that takes longer to seed itself is not waited for, and may have to be sent the whole state. */
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration POLL = Duration.ofMillis(10);

    void run() throws IOException, NotApplied {
        if (!split.founders().names(host.self())) {
            // Only a revival from a retired copy lets a stranger lead a frozen shard.
            if (parent.isLeader() && new RetiredCopies(host, replicas).keepSeed(parent, split)) {
                propose(Lineage.end(split.child()));
            }
            return;
        }
        if (parent.isLeader() && replicas.get(split.child()).isEmpty()) {
            // An entry tells followers that the one before it is committed, sooner than a heartbeat would.
            propose(Lineage.NO_STEP);
        }
        replicas.seed(split.child(), parent);
        if (parent.isLeader()) {
            hastenElection();
            if (await(this::childHasCommitted)) {
                propose(Lineage.end(split.child()));
                log.info("Split {} off {}", split.child(), parent.group());
            }
        }
    }

    /** It is an ordinary election, which a timeout would start anyway. */
    private void hastenElection() {
        await(() -> split.founders().voters().stream().noneMatch(this::isYetToSeed));
        try {
            Optional<LocalReplica> child = child().filter(replica -> replica.term() == 0);
            if (child.isPresent()) {
                child.get().raft().standAtOnce(host.self(), 0);
            }
        } catch (CallFailed _) {
            // The timeout is still running.
        }
    }

    private boolean isYetToSeed(NodeId founder) {
        var request = StatusRequest.newBuilder().setGroup(split.child().value()).build();
        try {
            return !host.liveness().isSuspect(founder)
                    && host.transport()
                                    .call(founder, LocalReplica.STATUS, request, Deadline.after(STEP_TIMEOUT))
                                    .getLastIndex()
                            < 0;
        } catch (CallFailed failure) {
            return failure instanceof CallFailed.Refused;
        }
    }

    private boolean childHasCommitted() {
        Lineage now = parent.lineage();
        return now.pending().equals(Optional.of(split))
                && child().filter(replica -> replica.applied().getIndex()
                                > now.family().getSeed().getIndex())
                        .isPresent();
    }

    private Optional<LocalReplica> child() {
        return replicas.get(split.child());
    }

    private void propose(Command step) throws NotApplied {
        try {
            parent.propose(step, Deadline.after(STEP_TIMEOUT));
        } catch (GroupFailure e) {
            throw new NotApplied("the next turn tries again: " + e.getMessage());
        }
    }

    private static boolean await(BooleanSupplier condition) {
        Deadline deadline = Deadline.after(STEP_TIMEOUT);
        while (!condition.getAsBoolean()) {
            if (!deadline.pause(POLL)) {
                return false;
            }
        }
        return true;
    }
}
