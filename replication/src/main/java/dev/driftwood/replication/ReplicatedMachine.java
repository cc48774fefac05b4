package dev.driftwood.replication;

import com.google.protobuf.ByteString;
import java.util.Optional;

/**
 * A deterministic state machine. One instance serves every group on the node, from many threads, so all its state is in
 * the table. It reads no clock, draws no random number and never waits.
 */
public interface ReplicatedMachine {
    MachineId id();

    /**
     * Applies a committed command, on every replica, and again after a restart if its effect had not reached the disk.
     * A bad command deserves a result that says so: an exception stops the node, and would stop every replica. A command
     * that may touch many rows must heed {@link Table#isEntryFull}.
     *
     * @return what the proposer is told
     */
    ByteString apply(ByteString command, Table state, ApplyContext context);

    /**
     * Whether the command is still taken once the group's disks have only their reserve left. Return false for a command
     * that adds data at a client's wish. Commands that free space, or that finish work which was already accepted, must
     * return true. Only the leader asks, before it proposes the command. Slow disks refuse the same commands.
     */
    default boolean mayUseDiskReserve(ByteString command) {
        return true;
    }

    /**
     * If the command adds data for a client who must leave room for others: the key of the row that says how many bytes the table
     * keeps for that client, in 8 big-endian bytes. The leader refuses the command once those are more than the group has left.
     */
    default Optional<ByteString> accountOf(ByteString command) {
        return Optional.empty();
    }

    /** The key of a row like that, for what the client keeps outside the table, as in files. */
    static ByteString keyOfBytesBeside(ByteString accountKey) {
        return accountKey.concat(ByteString.copyFrom(new byte[1]));
    }

    /**
     * Whether no other command has to wait for this one's result. On a node whose cores are busy it may then take up to 0.1 s
     * longer, so as to share its work with those of other groups. Only the leader asks.
     */
    default boolean mayWaitForCompany(ByteString command) {
        return false;
    }

    /**
     * Answers from one consistent state. An exception fails this query alone. One that the table throws must not be caught:
     * the query may then be run again from its start.
     */
    ByteString query(ByteString query, TableView state, ApplyContext context);

    /**
     * Follows a split. Each half starts with a copy of the whole table, and is told here, once, that only the hashes in
     * {@code context} are its own. It gets no command or query for any other. Writes wait for this, so it must be brief.
     */
    default void narrow(Table state, ApplyContext context) {}
}
