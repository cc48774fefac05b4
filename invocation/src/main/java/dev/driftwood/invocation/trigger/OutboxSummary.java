package dev.driftwood.invocation.trigger;

import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.outbox.OutboxMachine;
import dev.driftwood.store.outbox.OutboxView;
import dev.driftwood.store.wire.Backlog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A summary of the outbox of a shard that this node believes it leads, as of one index in that shard's log. */
record OutboxSummary(
        Replica replica, long term, long index, List<Backlog> backlogs, long lastSerial, boolean hasStrays) {
    /** An outbox changes only with its log, so one whose log has stood still since {@code before} is not read again. */
    static List<OutboxSummary> among(List<Replica> replicas, List<OutboxSummary> before) {
        Map<GroupId, OutboxSummary> known = before.stream().collect(Collectors.toMap(OutboxSummary::shard, led -> led));
        List<OutboxSummary> current = new ArrayList<>();
        for (Replica replica : replicas) {
            if (replica.group() instanceof ShardId && replica.isLeader()) {
                OutboxSummary last = known.get(replica.group());
                try {
                    current.add(last != null && last.describes(replica) ? last : read(replica));
                } catch (NotApplied _) {
                    // The replica has just closed.
                }
            }
        }
        return List.copyOf(current);
    }

    GroupId shard() {
        return replica.group();
    }

    private boolean describes(Replica other) {
        return replica.equals(other)
                && term == other.term()
                && index == other.context().index();
    }

    private static OutboxSummary read(Replica replica) throws NotApplied {
        long term = replica.term();
        return replica.read(OutboxMachine.ID, (table, context) -> {
            var outbox = new OutboxView(table);
            return new OutboxSummary(
                    replica, term, context.index(), outbox.backlogs(), outbox.lastSerial(), outbox.hasStrays());
        });
    }
}
