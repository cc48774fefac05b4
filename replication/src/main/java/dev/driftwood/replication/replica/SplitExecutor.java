package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.CompletedSplit;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.replication.wire.StatusRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One turn of a frozen replica's work on its split: it seeds the child on this node, and if it leads, has the child elect
 * a leader and then ends the split. It keeps nothing between turns, so any replica carries on after any crash. {@link
 * SplitState} says why that is safe.
 */
record SplitExecutor(ReplicaHost host, LocalReplicas replicas, LocalReplica parent, CompletedSplit split) {
    private static final Logger log = LoggerFactory.getLogger(SplitExecutor.class);

    /** A founder that takes longer to seed itself is not waited for, and may have to be sent the whole state. */
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration POLL = Duration.ofMillis(10);

    void run() throws IOException, NotApplied {
        if (!split.founders().names(host.self())) {
            return;
        }
        if (parent.isLeader() && replicas.get(split.child()).isEmpty()) {
            // An entry tells followers that the one before it is committed, sooner than a heartbeat would.
            propose(SplitState.NO_STEP);
        }
        replicas.seed(split.child(), parent);
        if (parent.isLeader()) {
            hastenElection();
            if (await(this::childHasCommitted)) {
                propose(SplitState.end(split.child()));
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
        SplitState now = parent.lineage();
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
