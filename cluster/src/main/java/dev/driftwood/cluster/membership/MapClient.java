package dev.driftwood.cluster.membership;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.cluster.membership.wire.MapCommand;
import dev.driftwood.cluster.membership.wire.MapQuery;
import dev.driftwood.cluster.membership.wire.MapResult;
import dev.driftwood.cluster.membership.wire.MapResult.Refusal;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.Messages;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.MapCache;
import java.time.Duration;

/** The {@link MapMachine}, as any node reaches it. */
record MapClient(Groups groups, MapCache maps) {
    /** How long background work waits for the map's group before it starts over. */
    static final Duration PATIENCE = Duration.ofSeconds(3);

    Refusal propose(MapCommand.Builder command, Deadline deadline) throws NotApplied, OutcomeUnknown {
        return Messages.parse(
                        MapResult.parser(),
                        groups.propose(
                                GroupId.MAP, MapMachine.ID, command.build().toByteString(), deadline))
                .getRefusal();
    }

    /** A map with every change that was committed before this call. The cache gets it too. */
    ClusterMap latest(Deadline deadline) throws NotApplied {
        var query = MapQuery.newBuilder().setNewerThan(maps.current().epoch()).build();
        ByteString newer = groups.query(GroupId.MAP, MapMachine.ID, query.toByteString(), deadline);
        if (!newer.isEmpty()) {
            maps.offer(MapMachine.decode(newer));
        }
        return maps.current();
    }
}
