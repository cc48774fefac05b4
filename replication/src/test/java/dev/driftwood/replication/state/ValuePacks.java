package dev.driftwood.replication.state;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * The other candidate for long values: append-only packs, with each value's address in the table. It is built far enough to be
 * measured. Its counts of garbage do not survive a restart, and it is for one thread.
 *
 * <pre>
 * record    sum of the rest 4, key's length 4, value's length 4, key, value
 * address   pack 4, offset 4, record's length 4
 * </pre>
 */
final class ValuePacks {
    private static final int PACK_BYTES = 64 << 20;
    private static final int HEADER_BYTES = 12;

    private final RocksDB db;
    private final WriteOptions writing;
    private final Path folder;
    private final NavigableMap<Integer, FileChannel> packs = new TreeMap<>();
    private final Map<Integer, Long> garbage = new TreeMap<>();

    ValuePacks(RocksDB db, WriteOptions writing, Path folder) throws IOException {
        this.db = db;
        this.writing = writing;
        this.folder = folder;
        begin(0);
    }

    void put(byte[] key, byte[] value) throws IOException, RocksDBException {
        if (packs.lastEntry().getValue().position() >= PACK_BYTES) {
            packs.lastEntry().getValue().force(false);
            begin(packs.lastKey() + 1);
        }
        var record = ByteBuffer.allocate(HEADER_BYTES + key.length + value.length);
        record.putInt(0)
                .putInt(key.length)
                .putInt(value.length)
                .put(key)
                .put(value)
                .flip();
        FileChannel pack = packs.lastEntry().getValue();
        byte[] address = address(packs.lastKey(), (int) pack.position(), record.limit());
        var _ = pack.write(record.putInt(0, sum(record)));
        db.put(writing, key, address);
    }

    byte[] get(byte[] key) throws IOException, RocksDBException {
        var address = ByteBuffer.wrap(db.get(key));
        var record = ByteBuffer.allocate(address.getInt(8));
        var _ = packs.floorEntry(address.getInt(0)).getValue().read(record, address.getInt(4));
        check(record.flip());
        return Arrays.copyOfRange(record.array(), HEADER_BYTES + key.length, record.limit());
    }

    void delete(byte[] key) throws RocksDBException {
        var address = ByteBuffer.wrap(db.get(key));
        garbage.merge(address.getInt(0), (long) address.getInt(8), Long::sum);
        db.delete(writing, key);
    }

    /** No address may be durable before its value. */
    void flush() throws IOException, RocksDBException {
        packs.lastEntry().getValue().force(false);
        try (var waiting = new FlushOptions().setWaitForFlush(true)) {
            db.flush(waiting);
        }
    }

    /** Rewrites just the packs that are more than a 25th garbage. */
    void collect() throws IOException, RocksDBException {
        flush();
        begin(packs.lastKey() + 1);
        for (int number : List.copyOf(garbage.keySet())) {
            long dead = garbage.getOrDefault(number, 0L);
            long size = Files.size(pathOf(number));
            if (dead * 25 > size) {
                if (dead < size) {
                    walk(number, true);
                }
                flush();
                packs.floorEntry(number).getValue().close();
                packs.remove(number);
                garbage.remove(number);
                Files.delete(pathOf(number));
            }
        }
    }

    void scrub() throws IOException, RocksDBException {
        for (int number : packs.keySet()) {
            walk(number, false);
        }
    }

    /** A split seals the last pack, since two shards cannot append to one file. */
    void linkInto(Path child) throws IOException, RocksDBException {
        flush();
        for (int number : packs.keySet()) {
            Files.createLink(child.resolve(pathOf(number).getFileName()), pathOf(number));
        }
        begin(packs.lastKey() + 1);
    }

    private void walk(int number, boolean movesLiveValues) throws IOException, RocksDBException {
        var all = ByteBuffer.wrap(Files.readAllBytes(pathOf(number)));
        for (int at = 0, end; at < all.limit(); at = end) {
            int keyEnd = at + HEADER_BYTES + all.getInt(at + 4);
            end = keyEnd + all.getInt(at + 8);
            check(all.slice(at, end - at));
            byte[] key = Arrays.copyOfRange(all.array(), at + HEADER_BYTES, keyEnd);
            if (movesLiveValues && Arrays.equals(db.get(key), address(number, at, end - at))) {
                put(key, Arrays.copyOfRange(all.array(), keyEnd, end));
            }
        }
    }

    private void begin(int number) throws IOException {
        packs.put(number, FileChannel.open(pathOf(number), CREATE_NEW, READ, WRITE));
    }

    private Path pathOf(int number) {
        return folder.resolve(number + ".pack");
    }

    private static byte[] address(int pack, int offset, int length) {
        return ByteBuffer.allocate(12)
                .putInt(pack)
                .putInt(offset)
                .putInt(length)
                .array();
    }

    private static void check(ByteBuffer record) throws IOException {
        if (record.getInt(0) != sum(record)) {
            throw new IOException("a record fails its checksum");
        }
    }

    private static int sum(ByteBuffer record) {
        var crc = new CRC32C();
        crc.update(record.slice(4, record.limit() - 4));
        return (int) crc.getValue();
    }
}
