package dev.driftwood.cluster.consensus;

import com.google.protobuf.ByteString;

/** A machine's keys while it applies a command. Reads see earlier writes, and a command's writes are atomic. */
public interface Table extends TableView {
    void put(ByteString key, ByteString value);

    void delete(ByteString key);

    /** Another machine's keys in the same group, for a command that has to change both in one atomic step. */
    Table of(MachineId machine);
}
