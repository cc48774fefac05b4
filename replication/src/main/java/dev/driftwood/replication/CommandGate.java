package dev.driftwood.replication;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import java.util.Optional;

/** Lets a leader put a command off before it enters the log. That only delays it, so no machine may rely on the gate. */
public interface CommandGate {
    CommandGate OPEN = (_, _, _) -> Optional.of(Pass.FREE);

    /** It is closed once the command has been applied, or has failed. */
    interface Pass extends AutoCloseable {
        Pass FREE = () -> {};

        @Override
        void close();
    }

    /** Waits for a moment at most. If it returns nothing, the same command is sent again. */
    Optional<Pass> enter(ReplicatedMachine machine, ByteString command, Deadline deadline) throws InterruptedException;
}
