package dev.driftwood.replication.state;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.wire.Row;
import dev.driftwood.replication.wire.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;

/** The long values that a closed state has lost to damage. Keys are as the database has them. */
public record LostValues(StateFolder state) {
    /**
     * @param identifiedBy the keys of the rows in which another state must agree, for its value to be the lost one
     */
    public record Loss(ByteString key, List<ByteString> identifiedBy) {}

    /** Reads every row. Empty if the state has lost more than that, or anything that its group cannot do without. */
    public Optional<List<Loss>> find(MachineRegistry machines, int atMost) {
        var losses = new ArrayList<Loss>();
        try (var db = state.memory().openReadOnlyDespiteDamage(state.path());
                var reading = new ReadOptions().setFillCache(false)) {
            for (ReplicatedMachine machine : machines.all()) {
                UnaryOperator<ByteString> stored = key ->
                        ByteString.copyFrom(RocksTable.storedKey(machine.id().value(), key));
                try (var table = new RocksTable(db, reading, null, machine.id().value())) {
                    for (var row : table.scan(ByteString.EMPTY, ByteString.EMPTY)) {
                        if (row.hasLostValue()) {
                            Optional<List<ByteString>> others = machine.keysIdentifying(row.key(), table);
                            if (others.isEmpty() || losses.size() == atMost) {
                                return Optional.empty();
                            }
                            losses.add(new Loss(
                                    stored.apply(row.key()),
                                    others.get().stream().map(stored).toList()));
                        }
                    }
                }
            }
            return Optional.of(losses);
        } catch (RocksDBException | DamagedReplicaException _) {
            return Optional.empty();
        }
    }

    /** Those of the rows that exist. */
    public Rows read(List<ByteString> keys) {
        Rows.Builder rows = Rows.newBuilder();
        try (var db = state.memory().openReadOnlyDespiteDamage(state.path())) {
            for (ByteString key : keys) {
                byte[] value = db.get(key.toByteArray());
                if (value != null) {
                    rows.addRowsBuilder().setKey(key).setValue(ByteString.copyFrom(value));
                }
            }
            return rows.build();
        } catch (RocksDBException e) {
            throw DamagedReplicaException.shownBy(e, "cannot read " + state.path());
        }
    }

    public void replace(Rows values) throws IOException {
        try (var db = state.memory().openDespiteDamage(state.path());
                var waiting = new FlushOptions().setWaitForFlush(true)) {
            for (Row row : values.getRowsList()) {
                db.put(
                        state.memory().unlogged(),
                        row.getKey().toByteArray(),
                        row.getValue().toByteArray());
            }
            db.flush(waiting);
        } catch (RocksDBException e) {
            throw new IOException("cannot write " + state.path(), e);
        }
    }
}
