package dev.driftwood.replication.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Damage;
import dev.driftwood.replication.TableView.Entry;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;

class LostValuesTest {
    private static final int MACHINE = 7;
    private static final byte[] ALPHABET = {0, 1, (byte) 0x80, (byte) 0xff};

    private final Random random = new Random(1);
    private final RocksMemoryBudget memory = new RocksMemoryBudget(8 << 20, System::nanoTime);
    private final NavigableMap<ByteString, ByteString> rows =
            new TreeMap<>(ByteString.unsignedLexicographicalComparator());

    @TempDir
    Path folder;

    @AfterEach
    void freeMemory() {
        memory.close();
    }

    @Test
    void aScanGivesEveryKeyAndFailsOnlyForTheValuesThatAreLost() throws Exception {
        saveRows();
        Path blobs = onlyFile("*.blob");
        String contents = Files.readString(blobs, StandardCharsets.ISO_8859_1);
        var lost = new HashSet<ByteString>();
        for (var row : rows.entrySet()) {
            int offset = contents.indexOf(row.getValue().toString(StandardCharsets.ISO_8859_1));
            if (offset > 0 && random.nextBoolean()) {
                // In the record's header, its key or its value.
                Damage.flip(blobs, offset + random.nextLong(-30, 30), random.nextInt(Byte.SIZE));
                lost.add(row.getKey());
            }
        }

        try (var db = memory.openDespiteDamage(folder);
                var reading = new ReadOptions();
                var pending = new PendingWrites(db);
                var table = new RocksTable(db, reading, pending, MACHINE)) {
            for (int i = 0; i < 100; i++) {
                ByteString key = randomKey();
                lost.remove(key);
                if (random.nextBoolean()) {
                    table.delete(key);
                    rows.remove(key);
                } else {
                    table.put(key, key);
                    rows.put(key, key);
                }
            }

            var seen = new ArrayList<ByteString>();
            for (Entry row : table.scanPrefix(ByteString.EMPTY)) {
                seen.add(row.key());
                assertThat(row.hasLostValue()).isEqualTo(lost.contains(row.key()));
                if (row.hasLostValue()) {
                    assertThatThrownBy(row::value).isInstanceOf(DamagedReplicaException.class);
                } else {
                    assertThat(rows).containsEntry(row.key(), row.value());
                }
                table.delete(row.key());
            }
            assertThat(lost).hasSizeGreaterThan(5);
            assertThat(seen).isEqualTo(List.copyOf(rows.keySet()));
            assertThat(table.scanPrefix(ByteString.EMPTY)).isEmpty();
        }
    }

    @Test
    void aScanNeverPassesDamageThatMayHideKeys() throws Exception {
        saveRows();
        Damage.flip(onlyFile("*.sst"), Files.size(onlyFile("*.sst")) / 2, 0);

        try (var db = memory.openDespiteDamage(folder);
                var reading = new ReadOptions();
                var table = new RocksTable(db, reading, null, MACHINE)) {
            assertThatThrownBy(() -> table.scanPrefix(ByteString.EMPTY).forEach(_ -> {}))
                    .isInstanceOf(DamagedReplicaException.class);
        }
    }

    private void saveRows() throws Exception {
        try (var db = memory.open(folder);
                var waiting = new FlushOptions().setWaitForFlush(true)) {
            for (int i = 0; i < 400; i++) {
                byte[] value = new byte[random.nextBoolean() ? 500 : 2000];
                random.nextBytes(value);
                ByteString key = randomKey();
                rows.put(key, ByteString.copyFrom(value));
                db.put(memory.unlogged(), RocksTable.storedKey(MACHINE, key), value);
            }
            db.flush(waiting);
        }
    }

    private ByteString randomKey() {
        var key = ByteString.newOutput();
        random.ints(random.nextInt(5), 0, ALPHABET.length).forEach(letter -> key.write(ALPHABET[letter]));
        return key.toByteString();
    }

    private Path onlyFile(String pattern) throws Exception {
        try (var files = Files.newDirectoryStream(folder, pattern)) {
            return files.iterator().next();
        }
    }
}
