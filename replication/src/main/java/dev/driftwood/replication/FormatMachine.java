package dev.driftwood.replication;

import com.google.protobuf.ByteString;
import dev.driftwood.base.FormatVersion;

/** Keeps a group's format in the group's own log, so that all of its replicas change their behaviour at the same entry. */
public final class FormatMachine implements ReplicatedMachine {
    public static final MachineId ID = new MachineId(10);

    private static final ByteString KEY = ByteString.copyFromUtf8("format");

    /** The command that raises a group to this format. It may be repeated, or arrive late. */
    public static ByteString raiseTo(FormatVersion format) {
        return ByteString.copyFromUtf8(Integer.toString(format.number()));
    }

    public static FormatVersion formatIn(TableView state) {
        return state.get(KEY).map(FormatMachine::decode).orElse(FormatVersion.oldestSpoken());
    }

    @Override
    public MachineId id() {
        return ID;
    }

    @Override
    public ByteString apply(ByteString command, Table state, ApplyContext context) {
        if (decode(command).compareTo(formatIn(state)) > 0) {
            state.put(KEY, command);
        }
        return ByteString.EMPTY;
    }

    @Override
    public ByteString query(ByteString query, TableView state, ApplyContext context) {
        return raiseTo(formatIn(state));
    }

    private static FormatVersion decode(ByteString number) {
        return FormatVersion.spokenAt(Integer.parseInt(number.toStringUtf8()))
                .orElseThrow(() -> new IllegalStateException("a group has the format of a later release: upgrade"));
    }
}
