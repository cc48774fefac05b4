package dev.driftwood.replication;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.map.KeyHash;

/** A machine with a count for each key, which commands raise. It fails if it is asked about a key that is not its own. */
final class Tallies implements ReplicatedMachine {
    static final MachineId ID = new MachineId(11);

    @Override
    public MachineId id() {
        return ID;
    }

    @Override
    public ByteString apply(ByteString key, Table state, ApplyContext context) {
        if (!context.range().contains(KeyHash.of(key.toByteArray()))) {
            return ByteString.copyFromUtf8("not a key of " + context);
        }
        if (context.roster().equals(CommittedMembers.UNKNOWN)) {
            return ByteString.copyFromUtf8("no members in " + context);
        }
        state.put(
                key,
                ByteString.copyFromUtf8(Integer.toString(
                        Integer.parseInt(query(key, state, context).toStringUtf8()) + 1)));
        return query(key, state, context);
    }

    @Override
    public ByteString query(ByteString key, TableView state, ApplyContext context) {
        return state.get(key).orElse(ByteString.copyFromUtf8("0"));
    }

    /** So that an answer from the wrong half is a wrong one. */
    @Override
    public void narrow(Table state, ApplyContext context) {
        for (var row : state.scan(ByteString.EMPTY, ByteString.EMPTY)) {
            if (!context.range().contains(KeyHash.of(row.key().toByteArray()))) {
                state.delete(row.key());
            }
        }
    }
}
