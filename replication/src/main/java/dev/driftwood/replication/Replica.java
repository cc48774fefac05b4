package dev.driftwood.replication;

import dev.driftwood.replication.map.GroupId;
import java.util.List;
import java.util.function.BiFunction;

/** This node's copy of a group, for background work. All that it says was committed, but may be out of date. */
public interface Replica {
    GroupId group();

    /** Whether it believes that it leads, and has applied everything from earlier terms. It may have been deposed. */
    boolean isLeader();

    /** The election term that it is in. A replica that leads in a later term has been deposed in between. */
    long term();

    /** How far it has applied the log. */
    ApplyContext context();

    /** The splits that it has seen completed, the oldest first. */
    default List<CompletedSplit> splits() {
        return List.of();
    }

    /**
     * Runs {@code reader} on one consistent state. It should be brief, since it keeps the replica from closing.
     *
     * @throws NotApplied if the replica has been closed
     */
    <T> T read(MachineId machine, BiFunction<TableView, ApplyContext, T> reader) throws NotApplied;
}
