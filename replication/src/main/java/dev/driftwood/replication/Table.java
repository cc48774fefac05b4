package dev.driftwood.replication;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FormatVersion;

/** A machine's keys while it applies a command. Reads see earlier writes, and a command's writes are atomic. */
public interface Table extends TableView {
    void put(ByteString key, ByteString value);

    void delete(ByteString key);

    /**
     * For a row that a command refers to, and does not read. A leader that tries the command out refuses it if the row is damaged.
     * Once the command is in the log this does nothing, so it stops no replica.
     */
    default void relyOn(ByteString key) {}

    /**
     * Whether the entry that is being applied holds as much memory as an entry may. Every replica gets the same answer. A
     * command whose work can be large asks between its steps. It then stops, and tells its sender to propose the rest.
     */
    boolean isEntryFull();

    /**
     * The format of the node that put this command in the log. Another replica may have applied it with that release's code,
     * so it must have exactly the effect that it had there.
     */
    default FormatVersion commandFormat() {
        return FormatVersion.current();
    }

    default boolean isCommandFromV37() {
        return commandFormat() == FormatVersion.V37;
    }

    default boolean isCommandFromV40OrEarlier() {
        return commandFormat().compareTo(FormatVersion.V40) <= 0;
    }

    default boolean isCommandFromV47OrEarlier() {
        return commandFormat().compareTo(FormatVersion.V47) <= 0;
    }

    default boolean isCommandFromV51OrEarlier() {
        return commandFormat().compareTo(FormatVersion.V51) <= 0;
    }

    /** A machine may do what is new in a format only once its group has reached that format. */
    default FormatVersion format() {
        return FormatMachine.formatIn(of(FormatMachine.ID));
    }

    /** Another machine's keys in the same group, for a command that has to change both in one atomic step. */
    Table of(MachineId machine);
}
