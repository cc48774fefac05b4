package dev.driftwood.replication;

import com.google.protobuf.ByteString;

/** A machine's keys while it applies a command. Reads see earlier writes, and a command's writes are atomic. */
public interface Table extends TableView {
    void put(ByteString key, ByteString value);

    void delete(ByteString key);

    /**
     * Whether the entry that is being applied holds as much memory as an entry may. Every replica gets the same answer. A
     * command whose work can be large asks between its steps. It then stops, and tells its sender to propose the rest.
     */
    boolean isEntryFull();

    /** Another machine's keys in the same group, for a command that has to change both in one atomic step. */
    Table of(MachineId machine);
}
