package dev.driftwood.replication.state;

import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;

/**
 * Finds the key whose long value has made a scan fail. RocksDB's Java iterators load every value, and name no key once that has
 * failed. But a scan that ends below the key passes, so the key is found a bit at a time.
 */
record LostValueSearch(RocksDB db, ReadOptions reading) {
    /** No machine's keys are as long. It ends a search whose error has passed. */
    private static final int LONGEST_KEY_BYTES = 4 << 10;

    /** A table's file hides keys too, so only a failure of a blob file shows that the key has a value. */
    private static final Pattern OF_A_BLOB_FILE = Pattern.compile("(?is)(?!.*\\.sst).*blob.*");

    /** Empty unless a key of the range, whose scan has failed, is known to exist, and only its value cannot be read. */
    Optional<byte[]> findFirst(byte[] from, byte[] to) {
        byte[] key = {};
        while (key.length < LONGEST_KEY_BYTES && !failsBelow(successorOf(key), from, to)) {
            key = successorOf(key);
            for (int bit = 0x80; bit > 0; bit >>= 1) {
                key[key.length - 1] ^= (byte) bit;
                if (failsBelow(key, from, to)) {
                    key[key.length - 1] ^= (byte) bit;
                }
            }
        }
        return Optional.of(key)
                .filter(found -> Arrays.compareUnsigned(from, found) <= 0 && Arrays.compareUnsigned(found, to) < 0)
                .filter(this::hasLostItsValue);
    }

    static byte[] successorOf(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    static boolean isAboutAValue(Exception failure) {
        return OF_A_BLOB_FILE.matcher(String.valueOf(failure.getMessage())).matches();
    }

    private boolean failsBelow(byte[] bound, byte[] from, byte[] to) {
        if (Arrays.compareUnsigned(bound, from) <= 0 || Arrays.compareUnsigned(bound, to) >= 0) {
            return Arrays.compareUnsigned(bound, from) > 0;
        }
        try (var upper = new Slice(bound);
                var bounded = new ReadOptions(reading).setIterateUpperBound(upper);
                var rows = db.newIterator(bounded)) {
            rows.seek(from);
            while (rows.isValid()) {
                rows.next();
            }
            rows.status();
            return false;
        } catch (RocksDBException _) {
            return true;
        }
    }

    private boolean hasLostItsValue(byte[] key) {
        try {
            var _ = db.get(reading, key);
            return false;
        } catch (RocksDBException e) {
            return isAboutAValue(e);
        }
    }
}
