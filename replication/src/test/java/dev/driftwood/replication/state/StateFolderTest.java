package dev.driftwood.replication.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Damage;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.wire.Row;
import dev.driftwood.replication.wire.Rows;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateFolderTest {
    /** Each flush adds a row and notes how many there are. Some of the flushes are compacted, and each has a manifest of its own. */
    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void aStateThatIsRolledBackHasExactlyTheRowsOfTheEntryThatItNames(int flushes, @TempDir Path path)
            throws Exception {
        try (var memory = new RocksMemoryBudget(8 << 20, System::nanoTime)) {
            var state = new StateFolder(GroupId.MAP, path.resolve("state"), memory);
            for (int index = 0; index < flushes; index++) {
                flushEntry(state, index);
                if (index == 3) {
                    try (var db = memory.open(state.path())) {
                        db.compactRange();
                    }
                }
            }
            var reached = new ArrayList<Long>();
            try (var files = Files.newDirectoryStream(state.path(), "*.{sst,blob}")) {
                for (Path file : files) {
                    var copy = new StateFolder(GroupId.MAP, path.resolve("without-" + file.getFileName()), memory);
                    state.copyTo(copy.path());
                    Damage.flip(file, 10, 0);
                    reached.add(copy.rollBackPastDamage().getIndex());
                    Rows rows = copy.rowsFrom(ByteString.copyFromUtf8("row"));
                    assertThat(rows.getIsLast()).isTrue();
                    assertThat((long) rows.getRowsCount()).isEqualTo(reached.getLast() + 1);
                    Damage.flip(file, 10, 0);
                }
            }
            assertThat(reached).contains(-1L, flushes - 3L, flushes - 2L);
            assertThat(state.applied().getIndex()).isEqualTo(flushes - 1);
        }
    }

    private static void flushEntry(StateFolder state, int index) {
        try (var writer = state.writer()) {
            writer.add(Rows.newBuilder()
                    .addRows(Row.newBuilder()
                            .setKey(ByteString.copyFrom(new byte[1]))
                            .setValue(ReplicaDatabase.NOTHING_APPLIED.toBuilder()
                                    .setIndex(index)
                                    .build()
                                    .toByteString()))
                    .addRows(Row.newBuilder()
                            .setKey(ByteString.copyFromUtf8("row " + index))
                            .setValue(ByteString.copyFrom(new byte[RocksMemoryBudget.LEAST_BLOB_BYTES])))
                    .setIsLast(true)
                    .build());
        }
    }

    /** Opening it for writing would delete the table that has the missing one's rows. */
    @Test
    void aMissingTableIsNotTakenForLostBesideOneThatTheManifestDoesNotName(@TempDir Path path) throws Exception {
        try (var memory = new RocksMemoryBudget(8 << 20, System::nanoTime)) {
            var state = new StateFolder(GroupId.MAP, path, memory);
            flushEntry(state, 0);
            flushEntry(state, 1);
            Path unnamed = Files.move(Collections.min(state.filesOfRows()), path.resolve("000099.sst"));

            assertThatThrownBy(state::appliedDespiteDamage).isInstanceOf(DamagedReplicaException.class);
            Files.delete(unnamed);
            assertThat(state.appliedDespiteDamage().getIndex()).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"*.sst", "*.blob"})
    void whereverABitFlipsAPageSkipsNoRowAndAScrubFindsIt(String kind, @TempDir Path path) throws Exception {
        var random = new Random(1);
        Rows.Builder all = Rows.newBuilder().setIsLast(true);
        for (int bytes : new int[] {10, RocksMemoryBudget.LEAST_BLOB_BYTES, 20}) {
            all.addRows(Row.newBuilder()
                    .setKey(ByteString.copyFromUtf8("row " + all.getRowsCount()))
                    .setValue(ByteString.copyFrom(new byte[bytes])));
        }
        try (var memory = new RocksMemoryBudget(8 << 20, System::nanoTime)) {
            var state = new StateFolder(GroupId.MAP, path, memory);
            try (var writer = state.writer()) {
                writer.add(all.build());
            }
            assertThat(state.rowsFrom(ByteString.EMPTY)).isEqualTo(all.build());
            Path file;
            try (var files = Files.newDirectoryStream(path, kind)) {
                file = files.iterator().next();
            }

            for (int offset = 0; offset < Files.size(file); offset++) {
                int bit = random.nextInt(Byte.SIZE);
                Damage.flip(file, offset, bit);
                Rows page = state.rowsFrom(ByteString.EMPTY);
                assertThat(page.getRowsList()).isEqualTo(all.getRowsList().subList(0, page.getRowsCount()));
                if (!page.equals(all.build())) {
                    assertThat(page.getIsLast()).isFalse();
                }
                assertThatThrownBy(() -> TableScrub.verify(file), "byte %d", offset)
                        .matches(DamagedReplicaException::isProvedBy);
                Damage.flip(file, offset, bit);
            }
        }
    }
}
