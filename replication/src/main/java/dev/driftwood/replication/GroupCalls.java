package dev.driftwood.replication;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;

/** Commands and queries for any group, from any node. Calls block until their deadline. */
public interface GroupCalls {
    /** Larger commands are refused. Bulk data belongs in files, not in a log. */
    int MAX_COMMAND_BYTES = 1 << 20;

    /**
     * For background work that needs every shard. Among thousands there is nearly always one that lacks a majority, so it waits
     * for each for as long as a node takes to restart.
     */
    Duration TIME_TO_OUTLAST_A_RESTART = Duration.ofMinutes(1);

    /** How long {@link #proposeAlong} waits for another command. */
    Duration LONGEST_WAIT_FOR_AN_ENTRY = Duration.ofMillis(400);

    /**
     * Commits a command on a majority, and returns what the machine made of it. It follows redirects and waits out
     * elections, but never sends a command again once it may have reached a log.
     *
     * @throws OutcomeUnknown possibly well before the deadline, as when the leader died with the command in hand. A
     *     caller whose command is safe to repeat should propose it again
     */
    ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
            throws NotApplied, OutcomeUnknown;

    /** As {@link #propose}, for a command that nobody waits for. It takes an entry of its own only if no other comes in time. */
    default ByteString proposeAlong(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
            throws NotApplied, OutcomeUnknown {
        return propose(to, machine, command, deadline);
    }

    /** How long the key's shard should be expected to take for a command, by this node's latest. Never blocks. */
    default Duration commandTime(KeyHash key) {
        return Duration.ZERO;
    }

    /** Answers from a state that includes every command that was committed before this call began. */
    ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) throws NotApplied;

    default ByteString query(GroupRecipient to, QueryTarget by, MachineId machine, ByteString query, Deadline deadline)
            throws NotApplied {
        return query(to, machine, query, deadline);
    }
}
