package dev.driftwood.replication.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.replication.wire.Reply;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaDatabaseTest {
    private static final byte[] ALPHABET = {0, 1, (byte) 0x80, (byte) 0xff};

    @TempDir
    Path folder;

    private final RocksMemoryBudget memory = new RocksMemoryBudget(8 << 20, System::nanoTime);
    private final MachineRegistry machines = new MachineRegistry();

    ReplicaDatabaseTest() {
        for (int id : List.of(1, 2, 254)) {
            machines.register(new Scribbler(new MachineId(id)));
        }
    }

    @AfterEach
    void freeMemory() {
        memory.close();
    }

    @Test
    void eachMachineSeesJustWhatATableOfItsOwnInMemoryWouldShow() throws Exception {
        var random = new Random(7);
        List<Integer> ids = List.of(1, 2, 254);
        List<MemoryTable> models = List.of(new MemoryTable(), new MemoryTable(), new MemoryTable());
        try (var state = new ReplicaDatabase(GroupId.MAP, folder, memory)) {
            for (int index = 0; index < 500; index++) {
                var commands = new ArrayList<Command>();
                var expected = new ArrayList<ByteString>();
                for (int i = random.nextInt(5); i >= 0; i--) {
                    int which = random.nextInt(ids.size());
                    commands.add(command(ids.get(which), random.nextInt()));
                    expected.add(machines.get(ids.get(which))
                            .apply(commands.getLast().getBody(), models.get(which), state.context()));
                }
                assertThat(state.apply(1, index, commands, machines))
                        .map(Reply::getResult)
                        .isEqualTo(expected);

                int which = random.nextInt(ids.size());
                long seed = random.nextLong();
                String seen = state.read(ids.get(which), (view, _) -> look(view, new Random(seed)));
                assertThat(seen).isEqualTo(look(models.get(which), new Random(seed)));
                if (index % 100 == 50) {
                    state.flush();
                }
            }
        }
    }

    @Test
    void aMachineIsToldWhichReleasePutACommandInTheLog() throws Exception {
        var id = new MachineId(3);
        machines.register(new ReplicatedMachine() {
            @Override
            public MachineId id() {
                return id;
            }

            @Override
            public ByteString apply(ByteString command, Table state, ApplyContext context) {
                return ByteString.copyFromUtf8(
                        state.commandFormat() + " " + state.of(new MachineId(1)).commandFormat());
            }

            @Override
            public ByteString query(ByteString query, TableView state, ApplyContext context) {
                return query;
            }
        });
        Command old = command(id.value(), 0);
        try (var state = new ReplicaDatabase(GroupId.MAP, folder, memory)) {
            assertThat(state.apply(
                            1,
                            0,
                            List.of(
                                    old,
                                    old.toBuilder().setFormat(1).build(),
                                    old.toBuilder().setFormat(42).build()),
                            machines))
                    .map(reply -> reply.getResult().toStringUtf8())
                    .containsExactly("V37 V37", "V40 V40", "V42 V42");
        }
    }

    /** One database applies every entry afresh, as a follower does. The other is a leader whose proposals are sometimes overtaken. */
    @Test
    void aTrialsEffectsAreTakenOnlyByTheEntryThatWasTriedAndEqualThoseOfAFollower() throws Exception {
        var random = new Random(11);
        var runs = new AtomicInteger();
        var counting = new MachineRegistry();
        counting.register(new ReplicatedMachine() {
            @Override
            public MachineId id() {
                return new MachineId(1);
            }

            @Override
            public ByteString apply(ByteString command, Table table, ApplyContext context) {
                runs.incrementAndGet();
                return machines.get(1)
                        .apply(command, table, context)
                        .concat(ByteString.copyFromUtf8("@" + context.index()));
            }

            @Override
            public ByteString query(ByteString query, TableView table, ApplyContext context) {
                return query;
            }
        });
        try (var leader = new ReplicaDatabase(GroupId.MAP, folder.resolve("leader"), memory);
                var follower = new ReplicaDatabase(GroupId.MAP, folder.resolve("follower"), memory)) {
            for (int round = 0; round < 300; round++) {
                List<Command> tried = List.of(command(1, random.nextInt()), command(1, random.nextInt()));
                assertThat(leader.firstToMeetDamage(tried, counting)).isEmpty();
                int fate = round % 4;
                long index = leader.applied().getIndex() + (fate == 1 ? 2 : 1);
                if (fate == 2) {
                    for (ReplicaDatabase each : List.of(leader, follower)) {
                        each.applyConfiguration(1, index, ByteString.EMPTY, CommittedMembers.UNKNOWN);
                    }
                    index++;
                }
                List<Command> logged = fate == 3 ? tried.reversed() : tried;

                List<Reply> expected = follower.apply(1, index, logged, counting);
                runs.set(0);
                assertThat(leader.apply(1, index, logged, counting)).isEqualTo(expected);

                assertThat(runs).hasValue(fate == 0 ? 0 : logged.size());
                assertThat(leader.applied()).isEqualTo(follower.applied());
                List<TableView.Entry> rows = leader.read(1, (view, _) -> everything(view));
                assertThat(rows).isEqualTo(follower.read(1, (view, _) -> everything(view)));
            }
        }
    }

    /** A leader that is deposed during a trial begins to apply its successor's entries. */
    @Test
    void aTrialThatSeesHalfOfALaterEntryIsRefusedAndHarmsNothing() throws Exception {
        var id = new MachineId(3);
        ByteString key = ByteString.copyFromUtf8("key");
        Command trial = command(id.value(), 1);
        try (var state = new ReplicaDatabase(GroupId.MAP, folder, memory)) {
            machines.register(new ReplicatedMachine() {
                @Override
                public MachineId id() {
                    return id;
                }

                @Override
                public ByteString apply(ByteString command, Table table, ApplyContext context) {
                    if (command.equals(trial.getBody())) {
                        boolean wasEmpty = table.floor(key).isEmpty();
                        state.apply(2, 0, List.of(command(id.value(), 2)), machines);
                        if (table.get(key).isEmpty() != wasEmpty) {
                            throw new IllegalStateException("its rows contradict each other");
                        }
                    }
                    table.put(key, command);
                    return command;
                }

                @Override
                public ByteString query(ByteString query, TableView table, ApplyContext context) {
                    return query;
                }
            });

            assertThatThrownBy(() -> state.firstToMeetDamage(List.of(trial), machines))
                    .isInstanceOf(NotApplied.class);
            assertThat(state.isDamaged()).isFalse();
        }
    }

    @Test
    void whatSurvivesACrashIsTheStateAfterTheEntryThatItNames() throws Exception {
        List<TableView.Entry> flushed;
        try (var state = new ReplicaDatabase(GroupId.MAP, folder, memory)) {
            state.apply(1, 0, List.of(command(1, 1), command(1, 2)), machines);
            assertThat(state.flush().getIndex()).isZero();
            flushed = state.read(1, (view, _) -> everything(view));
            state.apply(1, 1, List.of(command(1, 3), command(1, 4)), machines);
            List<TableView.Entry> later = state.read(1, (view, _) -> everything(view));
            assertThat(later).isNotEqualTo(flushed);
        }
        try (var state = new ReplicaDatabase(GroupId.MAP, folder, memory)) {
            List<TableView.Entry> found = state.read(1, (view, _) -> everything(view));
            assertThat(state.context().index()).isZero();
            assertThat(found).isEqualTo(flushed);
        }
    }

    @Test
    void aReaderDoesNotSeeEntriesThatAreAppliedWhileItRuns() throws Exception {
        try (var state = new ReplicaDatabase(GroupId.MAP, folder, memory)) {
            state.read(1, (view, context) -> {
                state.apply(1, 0, List.of(command(1, 1), command(1, 2)), machines);
                assertThat(everything(view)).isEmpty();
                return assertThat(context.index()).isEqualTo(-1);
            });
        }
    }

    @Test
    void anEntryOfSmallCommandsWithLargeRepliesHoldsLittleAndDefersTheRest() throws Exception {
        machines.register(new Counter(new MachineId(3), 1 << 20, 0));
        try (var state = new ReplicaDatabase(GroupId.MAP, folder, memory)) {
            List<Reply> replies = state.apply(1, 0, Collections.nCopies(100, command(3, 0)), machines);

            assertThat(replies.subList(0, 4)).allMatch(Reply::hasResult);
            assertThat(replies.subList(4, 100)).allMatch(Reply::getDeferred);
            assertThat(state.<Integer>read(3, (view, _) -> Counter.countIn(view)))
                    .isEqualTo(4);
        }
    }

    @Test
    void aReplicaThatHasRestartedDefersTheSameCommandsAsOneThatHasNot() throws Exception {
        machines.register(new Counter(new MachineId(3), 0, 100_000));
        List<Command> commands = Collections.nCopies(100, command(3, 0));
        List<Reply> expected;
        try (var state = new ReplicaDatabase(GroupId.MAP, folder, memory)) {
            state.apply(1, 0, commands, machines);
            state.flush();
            expected = state.apply(1, 1, commands, machines);
        }
        try (var state = new ReplicaDatabase(GroupId.MAP, folder, memory)) {
            assertThat(state.apply(1, 1, commands, machines)).isEqualTo(expected);
        }
        assertThat(expected)
                .filteredOn(Reply::hasResult)
                .hasSizeBetween(1, (int) PendingWrites.FULL_BYTES / 100_000 + 1);
    }

    @Test
    void misuseIsAnExceptionRatherThanACrashOfTheProcess() throws Exception {
        var state = new ReplicaDatabase(GroupId.MAP, folder, memory);
        TableView kept = state.read(1, (view, _) -> view);
        state.close();

        assertThatThrownBy(() -> kept.get(ByteString.EMPTY)).isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> state.read(1, (view, _) -> everything(view))).isInstanceOf(NotApplied.class);
    }

    @Test
    void aFlippedByteIsNeverRead() throws Exception {
        try (var state = new ReplicaDatabase(GroupId.MAP, folder, memory)) {
            state.apply(1, 0, List.of(command(1, 1), command(1, 2)), machines);
            state.flush();
        }
        flipABit(20);
        assertThatThrownBy(() -> new ReplicaDatabase(GroupId.MAP, folder, memory))
                .isInstanceOf(DamagedReplicaException.class);
    }

    private void flipABit(long position) throws IOException {
        try (var tables = Files.newDirectoryStream(folder, "*.sst");
                var table = new RandomAccessFile(tables.iterator().next().toFile(), "rw")) {
            table.seek(position);
            int original = table.read();
            table.seek(position);
            table.write(original ^ 1);
        }
    }

    private static Command command(int machine, int seed) {
        return Command.newBuilder()
                .setMachine(machine)
                .setBody(ByteString.copyFromUtf8(Integer.toString(seed)))
                .build();
    }

    private static List<TableView.Entry> everything(TableView view) {
        var entries = new ArrayList<TableView.Entry>();
        view.scanPrefix(ByteString.EMPTY).forEach(entries::add);
        return entries;
    }

    private static String look(TableView view, Random random) {
        var seen = new ArrayList<Object>();
        seen.add(view.get(key(random)).map(ByteString::toStringUtf8));
        seen.add(view.floor(key(random)).map(entry -> entry.value().toStringUtf8()));
        view.scan(key(random), key(random))
                .forEach(entry -> seen.add(entry.value().toStringUtf8()));
        view.scanPrefix(key(random)).forEach(entry -> seen.add(entry.key().size()));
        return seen.toString();
    }

    private static ByteString key(Random random) {
        byte[] key = new byte[random.nextInt(4)];
        for (int i = 0; i < key.length; i++) {
            key[i] = ALPHABET[random.nextInt(ALPHABET.length)];
        }
        return ByteString.copyFrom(key);
    }

    /** Counts its commands. Each has a reply and writes a new row, of these sizes. */
    private record Counter(MachineId id, int replyBytes, int rowBytes) implements ReplicatedMachine {
        static int countIn(TableView view) {
            return view.get(ByteString.EMPTY)
                    .map(count -> Integer.parseInt(count.toStringUtf8()))
                    .orElse(0);
        }

        @Override
        public ByteString apply(ByteString command, Table state, ApplyContext context) {
            ByteString count = ByteString.copyFromUtf8(Integer.toString(countIn(state) + 1));
            state.put(ByteString.EMPTY, count);
            state.put(count, ByteString.copyFrom(new byte[rowBytes]));
            return ByteString.copyFrom(new byte[replyBytes]);
        }

        @Override
        public ByteString query(ByteString query, TableView state, ApplyContext context) {
            return query;
        }
    }

    /** Writes at random, from the seed in its command, and reports what it can then see. */
    private record Scribbler(MachineId id) implements ReplicatedMachine {
        @Override
        public ByteString apply(ByteString command, Table state, ApplyContext context) {
            var random = new Random(Integer.parseInt(command.toStringUtf8()));
            state.delete(key(random));
            if (random.nextInt(10) == 0) {
                state.scanPrefix(key(random)).forEach(entry -> state.delete(entry.key()));
            }
            for (int i = 0; i < 3; i++) {
                state.put(key(random), ByteString.copyFromUtf8("v" + random.nextInt()));
            }
            return ByteString.copyFromUtf8(look(state, random));
        }

        @Override
        public ByteString query(ByteString query, TableView state, ApplyContext context) {
            return query;
        }
    }
}
