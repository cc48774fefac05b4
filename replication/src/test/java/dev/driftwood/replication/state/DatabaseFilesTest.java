package dev.driftwood.replication.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.LossyDisk;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Damage;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.state.DatabaseFiles.DataFile;
import dev.driftwood.replication.wire.Command;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseFilesTest {
    private static final MachineId MACHINE = new MachineId(1);
    private static final int TOTAL_BYTES = 20_000_000;
    private static final int OUTPUT_BYTES = 10_000;
    private static final int RECORD_BYTES = 500;
    private static final int FLUSHES = 10;
    private static final int REWRITTEN_BYTES_A_SECOND = 32 << 20;

    private long now;
    private final RocksMemoryBudget memory = new RocksMemoryBudget(32 << 20, () -> now);
    private final MachineRegistry machines = new MachineRegistry();
    private final ReplicaDatabase state;
    private final SpaceReclaimer reclaimer;
    private final Path folder;
    private Consumer<Table> nextCommand = _ -> {};
    private long room = Long.MAX_VALUE;
    private int rowBytes;

    DatabaseFilesTest(@TempDir Path folder) {
        this.folder = folder;
        state = new ReplicaDatabase(GroupId.MAP, folder.resolve("state"), memory);
        reclaimer = new SpaceReclaimer(state.files(), bytes -> bytes <= room, MonotonicClock.SYSTEM);
        machines.register(new ReplicatedMachine() {
            @Override
            public MachineId id() {
                return MACHINE;
            }

            @Override
            public ByteString apply(ByteString command, Table table, ApplyContext context) {
                nextCommand.accept(table);
                return command;
            }

            @Override
            public ByteString query(ByteString query, TableView table, ApplyContext context) {
                return query;
            }
        });
    }

    @AfterEach
    void close() {
        state.close();
        memory.close();
    }

    @Test
    void aCompactionLeavesLongValuesWhereTheyAre() throws Exception {
        fill(OUTPUT_BYTES);
        List<DataFile> before = blobFiles();

        state.files().compactTables();

        assertThat(blobFiles()).isEqualTo(before);
        assertThat(state.files().usage().tableBytes()).isLessThan(TOTAL_BYTES / 100);
        assertThat(state.files().bytesOnDisk()).isGreaterThan(TOTAL_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"10000, 1", "10000, 2", "10000, 10", "500, 1", "500, 2", "500, 10"})
    void deletedRowsGiveTheirSpaceBackWithoutFurtherWrites(int bytes, int oneIn) throws Exception {
        fill(bytes);
        long before = state.files().bytesOnDisk();
        delete(row -> row % oneIn == 0);

        reclaimLater();
        reclaimLater();

        assertThat(before - state.files().bytesOnDisk()).isGreaterThan(TOTAL_BYTES / oneIn * 95L / 100);
        assertHasOnly(state, row -> row % oneIn != 0);
    }

    @Test
    void expiryByAgeCopiesNoValue() throws Exception {
        fill(OUTPUT_BYTES);
        List<DataFile> before = blobFiles();
        delete(row -> row < rows() / 2);

        reclaimLater();

        assertThat(blobFiles()).isEqualTo(before.subList(FLUSHES / 2, FLUSHES));
    }

    @Test
    void valuesAreNotCopiedForALittleGarbageWhileMoreKeepsComing() throws Exception {
        fill(OUTPUT_BYTES);
        List<DataFile> before = blobFiles();
        for (int remainder : List.of(0, 1, 2)) {
            delete(row -> row % 10 == remainder);
            reclaimLater();
        }
        assertThat(blobFiles()).isEqualTo(before);
    }

    @Test
    void aDiskWithLessRoomThanTheLiveValuesTakeIsFreedInSteps() throws Exception {
        fill(OUTPUT_BYTES);
        delete(row -> row % 2 == 0);
        room = 0;
        reclaimer.reclaim(true);
        assertThat(state.files().bytesOnDisk()).isGreaterThan(TOTAL_BYTES);

        room = TOTAL_BYTES / 4;
        reclaimer.reclaim(true);

        assertThat(state.files().bytesOnDisk()).isLessThan(TOTAL_BYTES * 55L / 100);
        assertHasOnly(state, row -> row % 2 != 0);
    }

    @Test
    void aRewriteRestsAfterEachStepAndThenGoesOn() throws Exception {
        fill(OUTPUT_BYTES);
        delete(row -> row % 2 == 0);
        room = TOTAL_BYTES / 4;

        IntStream.range(0, FLUSHES).forEach(_ -> reclaimer.reclaim(false));
        assertThat(state.files().bytesOnDisk()).isBetween(TOTAL_BYTES * 90L / 100, TOTAL_BYTES * 99L / 100);

        IntStream.range(0, FLUSHES).forEach(_ -> reclaimLater());
        assertThat(state.files().bytesOnDisk()).isLessThan(TOTAL_BYTES * 55L / 100);
        assertHasOnly(state, row -> row % 2 != 0);
    }

    @Test
    void aCopyThatSharesTheFilesKeepsWhatTheOriginalCollects() throws Exception {
        fill(OUTPUT_BYTES);
        state.copyTo(folder.resolve("copy"));
        delete(row -> row % 2 == 0);
        reclaimer.reclaim(true);

        try (var copy = new ReplicaDatabase(GroupId.MAP, folder.resolve("copy"), memory)) {
            assertHasOnly(copy, _ -> true);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {OUTPUT_BYTES, RECORD_BYTES})
    void aFlippedBitAmongRowsThatNobodyReadsIsFoundByAScrub(int bytes) throws Exception {
        fill(bytes);
        state.files().compactTables();
        assertThat(scrub()).isEqualTo(state.files().bytesOnDisk());
        try (var file =
                new RandomAccessFile(state.files().list().getFirst().path().toFile(), "rw")) {
            file.seek(file.length() / 2);
            int original = file.read();
            file.seek(file.length() / 2);
            file.write(original ^ 1);
        }

        assertThatThrownBy(this::scrub).isInstanceOf(NotApplied.class);
        assertThat(state.isDamaged()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBlobFileThatIsCutShortIsFoundByAScrubAndByARead(boolean scrubs) throws Exception {
        fill(OUTPUT_BYTES);
        try (var file = new RandomAccessFile(blobFiles().getFirst().path().toFile(), "rw")) {
            file.setLength(file.length() / 2);
        }

        assertThatThrownBy(scrubs ? this::scrub : () -> assertHasOnly(state, _ -> true))
                .isInstanceOf(NotApplied.class);
        assertThat(state.isDamaged()).isTrue();
    }

    @Test
    void noByteOfABlobFileCanChangeUnnoticed() throws Exception {
        rowBytes = RocksMemoryBudget.LEAST_BLOB_BYTES;
        applyAndFlush(table -> table.put(key(0), value(0)));
        Path file = blobFiles().getFirst().path();
        TableScrub.verify(file);

        for (int offset = 0; offset < file.toFile().length(); offset++) {
            Damage.flip(file, offset, offset % Byte.SIZE);
            assertThatThrownBy(() -> TableScrub.verify(file), "byte %d", offset)
                    .isInstanceOf(DamagedReplicaException.class);
            Damage.flip(file, offset, offset % Byte.SIZE);
        }
    }

    @Test
    void aScrubSeesTheDiskAndNotThePageCache() throws Exception {
        rowBytes = OUTPUT_BYTES;
        nextCommand = table -> table.put(key(0), value(0));
        try (var disk = new LossyDisk(folder);
                var database = new ReplicaDatabase(GroupId.MAP, disk.root().resolve("state"), memory)) {
            database.apply(
                    1,
                    0,
                    List.of(Command.newBuilder().setMachine(MACHINE.value()).build()),
                    machines);
            database.flush();
            Path blobs = database.files().list().stream()
                    .filter(DataFile::isBlobFile)
                    .findAny()
                    .orElseThrow()
                    .path();
            disk.lose(blobs, value(0).substring(100, 200).toByteArray());

            assertThatThrownBy(() -> TableScrub.checkLatestBelow(Long.MAX_VALUE, database))
                    .isInstanceOf(NotApplied.class);
        }
    }

    /** It waits only as long as one copy of all the rows may take. */
    private void reclaimLater() {
        now += Duration.ofSeconds(TOTAL_BYTES)
                .dividedBy(REWRITTEN_BYTES_A_SECOND)
                .toNanos();
        reclaimer.reclaim(false);
    }

    /** Returns the bytes that one pass has checked. */
    private long scrub() throws NotApplied {
        long bytes = 0;
        for (var file = TableScrub.checkLatestBelow(Long.MAX_VALUE, state);
                file.isPresent();
                file = TableScrub.checkLatestBelow(file.get().number(), state)) {
            bytes += file.get().bytes();
        }
        return bytes;
    }

    private void fill(int bytes) throws NotApplied {
        rowBytes = bytes;
        for (int flush = 0; flush < FLUSHES; flush++) {
            IntStream rows = IntStream.range(flush * rows() / FLUSHES, (flush + 1) * rows() / FLUSHES);
            applyAndFlush(table -> rows.forEach(row -> table.put(key(row), value(row))));
        }
    }

    private void delete(IntPredicate which) throws NotApplied {
        applyAndFlush(table -> IntStream.range(0, rows())
                .filter(which.and(row -> table.get(key(row)).isPresent()))
                .forEach(row -> table.delete(key(row))));
    }

    private void applyAndFlush(Consumer<Table> command) throws NotApplied {
        nextCommand = command;
        var commands = List.of(Command.newBuilder().setMachine(MACHINE.value()).build());
        state.apply(1, state.applied().getIndex() + 1, commands, machines);
        state.flush();
    }

    private void assertHasOnly(ReplicaDatabase database, IntPredicate kept) throws NotApplied {
        for (int row = 0; row < rows(); row++) {
            ByteString key = key(row);
            Optional<ByteString> found = database.read(MACHINE.value(), (table, _) -> table.get(key));
            assertThat(found).isEqualTo(kept.test(row) ? Optional.of(value(row)) : Optional.empty());
        }
    }

    private List<DataFile> blobFiles() throws NotApplied {
        return state.files().list().stream().filter(DataFile::isBlobFile).toList();
    }

    private int rows() {
        return TOTAL_BYTES / rowBytes;
    }

    private static ByteString key(int row) {
        return ByteString.copyFromUtf8(Integer.toHexString(Integer.reverse(row)));
    }

    private ByteString value(int row) {
        byte[] noise = new byte[rowBytes];
        new Random(row).nextBytes(noise);
        return ByteString.copyFrom(noise);
    }
}
