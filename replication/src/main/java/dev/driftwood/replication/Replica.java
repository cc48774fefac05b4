package dev.driftwood.replication;

import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.KeyHash;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/** This node's copy of a group, for background work. All that it says was committed, but may be out of date. */
public interface Replica {
    GroupId group();

    /** Whether it believes that it leads, and has applied everything from earlier terms. It may have been deposed. */
    boolean isLeader();

    /** Whether, as far as a leader knows, enough disks have room for even the commands that may use their reserve. */
    default boolean hasRoomForCommands() {
        return true;
    }

    /** The election term that it is in. A replica that leads in a later term has been deposed in between. */
    long term();

    /** How far it has applied the log. */
    ApplyContext context();

    /** The splits that it has seen completed, the oldest first. */
    default List<CompletedSplit> splits() {
        return List.of();
    }

    /** Whether it runs with rows that no holder can read. It can be copied to no other node until those have been deleted. */
    default boolean hasLostRows() {
        return false;
    }

    /** How many commands for keys it has been asked to commit since it was opened, and the keys of the last few. */
    record Commands(long count, List<KeyHash> latest) {}

    default Commands commands() {
        return new Commands(0, List.of());
    }

    /** About how much its table would take on the disk without its deleted rows. */
    default long liveTableBytes() throws NotApplied {
        return 0;
    }

    /** About how much such a rewrite would free. */
    default long wastedTableBytes() throws NotApplied {
        return 0;
    }

    /** One of the files that hold the table. A later file has a higher number. */
    record TableFile(long number, long bytes) {}

    /**
     * Checks every checksum in the latest of the table's files whose number is below {@code below}, and returns that file.
     * If it is damaged, this replica answers nothing more until it has been mended. After the last file it checks the log. It waits for the
     * disk in native code, so it needs a platform thread.
     *
     * @throws NotApplied if the replica is closed or damaged, or the file cannot be checked now
     */
    default Optional<TableFile> scrubTableFile(long below) throws NotApplied {
        return Optional.empty();
    }

    /**
     * Runs {@code reader} on one consistent state. It should be brief, since it keeps the replica from closing.
     *
     * @throws NotApplied if the replica has been closed
     */
    <T> T read(MachineId machine, BiFunction<TableView, ApplyContext, T> reader) throws NotApplied;
}
