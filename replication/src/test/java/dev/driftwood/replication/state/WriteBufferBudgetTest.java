package dev.driftwood.replication.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.wire.Command;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

class WriteBufferBudgetTest {
    private static final int BUDGET_BYTES = 16 << 20;
    private static final int DATABASES = 12;
    private static final int ENTRIES = 40;
    private static final int ENTRY_BYTES = 100 << 10;
    private static final MachineId ID = new MachineId(1);

    private final MachineRegistry machines = new MachineRegistry();

    @Test
    void writersWaitWhileFlushesLagButOneThatHoldsLittleGoesOn(@TempDir Path folder) throws Exception {
        machines.register(new RowForEachEntry());
        var states = new ArrayList<ReplicaDatabase>();
        try (var memory = new RocksMemoryBudget(BUDGET_BYTES, System::nanoTime);
                var quiet = new ReplicaDatabase(new ShardId(99), folder.resolve("quiet"), memory)) {
            for (int i = 1; i <= DATABASES; i++) {
                states.add(new ReplicaDatabase(new ShardId(i), folder.resolve("busy" + i), memory));
                rocksOf(states.getLast()).pauseBackgroundWork();
            }
            List<Thread> writers = states.stream()
                    .map(state -> Thread.ofPlatform().start(() -> write(state, ENTRIES, ENTRY_BYTES)))
                    .toList();
            try {
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> writers.stream().allMatch(writer -> !writer.isAlive() || isFlushing(writer)));

                long buffered = 0;
                for (ReplicaDatabase state : states) {
                    buffered += rocksOf(state).getLongProperty("rocksdb.cur-size-all-mem-tables");
                }
                assertThat(buffered).isLessThan(BUDGET_BYTES + (long) DATABASES * ENTRY_BYTES);
                await().atMost(Duration.ofMinutes(1)).until(memory::areFlushesLagging);
                write(quiet, 10, 100);
                assertThat(quiet.applied().getIndex()).isEqualTo(9);
            } finally {
                for (ReplicaDatabase state : states) {
                    rocksOf(state).continueBackgroundWork();
                }
                for (Thread writer : writers) {
                    writer.join();
                }
                states.forEach(ReplicaDatabase::close);
            }
            assertThat(states).allMatch(state -> state.applied().getIndex() == ENTRIES - 1);
        }
    }

    private void write(ReplicaDatabase state, int entries, int bytes) {
        var command = Command.newBuilder().setMachine(ID.value()).setBody(ByteString.copyFrom(new byte[bytes]));
        for (int index = 0; index < entries; index++) {
            var _ = state.apply(1, index, List.of(command.build()), machines);
        }
    }

    private static boolean isFlushing(Thread writer) {
        return Arrays.stream(writer.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("flush"));
    }

    private static RocksDB rocksOf(ReplicaDatabase state) throws ReflectiveOperationException {
        Field db = ReplicaDatabase.class.getDeclaredField("db");
        db.setAccessible(true);
        return (RocksDB) db.get(state);
    }

    private static final class RowForEachEntry implements ReplicatedMachine {
        @Override
        public MachineId id() {
            return ID;
        }

        @Override
        public ByteString apply(ByteString command, Table table, ApplyContext context) {
            table.put(ByteString.copyFromUtf8("row " + context.index()), command);
            return ByteString.EMPTY;
        }

        @Override
        public ByteString query(ByteString query, TableView table, ApplyContext context) {
            throw new UnsupportedOperationException();
        }
    }
}
