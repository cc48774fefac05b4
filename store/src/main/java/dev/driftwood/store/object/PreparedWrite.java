package dev.driftwood.store.object;

import com.google.protobuf.ByteString;

/**
 * A write that has not been committed, but whose bytes are ready: inside its command, or synced as a file on a majority.
 * Its owner commits it as a part of a command of its own, at the same shard, and must see to it that it applies only once.
 */
public interface PreparedWrite extends AutoCloseable {
    /** For {@code ObjectMachine.applyPrepared}. */
    ByteString command();

    /** Lets the holders that are still receiving the file finish. Otherwise they fetch it later. */
    void noteCommitted();

    @Override
    void close();
}
