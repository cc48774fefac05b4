package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.driftwood.store.wire.Ticket;
import java.nio.ByteBuffer;

/**
 * The rows of a shard's table, version 1. Numbers are big-endian and 8 bytes wide, so they sort; {@code len} has 2
 * bytes and {@code step} 4. {@code sorted} is the name with 1 added to each byte, and then a 0, which sorts as names do.
 *
 * <pre>
 * s                          ShardState
 * h name                     Version     the current version: all that a listing reads
 * t name                     Version     the number that deleted the key, and the times that it last had, for a while
 * T origin name              number      the revision of the catalog under which the key was deleted, while its bucket follows that origin
 * v len name version         Version     a replaced version, for a while
 * n sorted ~first            Version     a version or a delete marker that is kept for good, the newest first
 * S row                      Version     the summary of that head or row of a history, if it is long
 * l name                     number      the first number of the one among those whose id is 0
 * q sorted number            Version     a deleted version, while its delete can be undone
 * d serial                   DeleteExpiry  of each of those, oldest first
 * e len name chain offset    Extent
 * z len name chain           ChainPins
 * c sha256                   bytes       that extents share
 * r sha256                   number      of extents that share them
 * x serial                   Expiry      what to collect, oldest first
 * a serial                   StoredFile  the files that versions name, in the order of their commits
 * f issued nonce             serial      the same files, by name
 * g issued nonce             number      of extents beyond the first that name the file
 * k issued nonce             Result      of the client write with this ticket
 * u issued nonce hash        Result      that ended the multipart upload with this ticket
 * b segment                  number      the least revision of that part of the catalog that may admit a write
 * m writer                   number      the writer's highest mark
 * w writer sequence step     Result      of the numbered write
 * w writer sequence step sha Result      of that transaction's row, on the key with this SHA-256
 * p name                     KeyRows     what is staged on the key
 * o serial                   Write       of a staged row
 * i expiry home serial seq   Receipt     of a version that a transaction made. The sign of the home's hash is flipped, so that it sorts
 * j                          FencedRounds
 * y series life              ExpiredReceipts
 * </pre>
 */
final class RowKeys {
    static final ByteString STATE = ByteString.copyFromUtf8("s");
    static final ByteString EXTENTS = ByteString.copyFromUtf8("e");
    static final ByteString HEADS = ByteString.copyFromUtf8("h");
    static final ByteString HISTORY = ByteString.copyFromUtf8("n");
    static final ByteString DELETED = ByteString.copyFromUtf8("q");
    static final ByteString ORIGIN_DELETES = ByteString.copyFromUtf8("T");
    static final ByteString STAGED = ByteString.copyFromUtf8("p");
    static final ByteString RECEIPTS = ByteString.copyFromUtf8("i");
    static final ByteString EXPIRED_RECEIPTS = ByteString.copyFromUtf8("y");
    static final ByteString FENCED_ROUNDS = ByteString.copyFromUtf8("j");

    /** Sorts after any byte of UTF-8, so a name followed by this is above all names that begin with it. */
    static final ByteString AFTER_TEXT = ByteString.copyFrom(new byte[] {(byte) 0xFF});

    /** A key followed by this is the next possible key. */
    static final ByteString LOWEST = ByteString.copyFrom(new byte[1]);

    private RowKeys() {}

    static ByteString head(ByteString name) {
        return HEADS.concat(name);
    }

    static ByteString summary(ByteString row) {
        return numbered('S').concat(row);
    }

    static ByteString tombstone(ByteString name) {
        return numbered('t').concat(name);
    }

    static ByteString originDelete(long origin, ByteString name) {
        return numbered('T', origin).concat(name);
    }

    static ByteString replaced(ByteString name, long version) {
        return named('v', name, version);
    }

    static ByteString history(ByteString name, long firstNumber) {
        return historyOf(name).concat(number(~firstNumber));
    }

    static ByteString historyOf(ByteString name) {
        return historyUnder(name).concat(LOWEST);
    }

    static ByteString historyUnder(ByteString prefix) {
        return HISTORY.concat(sorted(prefix));
    }

    static ByteString deleted(ByteString name, long number) {
        return deletedOf(name).concat(number(number));
    }

    static ByteString deletedOf(ByteString name) {
        return deletedUnder(name).concat(LOWEST);
    }

    static ByteString deletedUnder(ByteString prefix) {
        return DELETED.concat(sorted(prefix));
    }

    static ByteString pins(ByteString name, long chain) {
        return named('z', name, chain);
    }

    static ByteString deleteExpiry(long serial) {
        return numbered('d', serial);
    }

    /** UTF-8 has no byte above 0xF4, and {@link #AFTER_TEXT} stays what it is. */
    private static ByteString sorted(ByteString prefix) {
        byte[] bytes = prefix.toByteArray();
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) Math.min(Byte.toUnsignedInt(bytes[i]) + 1, 0xFF);
        }
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** For the row of a head, of the history, of a kept delete, of an extent or of what is staged. */
    static ByteString nameIn(ByteString key) {
        if (key.startsWith(HEADS) || key.startsWith(STAGED)) {
            return key.substring(HEADS.size());
        } else if (key.startsWith(EXTENTS)) {
            return key.substring(EXTENTS.size() + Short.BYTES, key.size() - 2 * Long.BYTES);
        }
        byte[] bytes = key.substring(HISTORY.size(), key.size() - LOWEST.size() - Long.BYTES)
                .toByteArray();
        for (int i = 0; i < bytes.length; i++) {
            bytes[i]--;
        }
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    static ByteString nullVersion(ByteString name) {
        return numbered('l').concat(name);
    }

    static ByteString extent(ByteString name, long chain, long offset) {
        return named('e', name, chain, offset);
    }

    /** The extents of the names of this length that begin so. */
    static ByteString extentsUnder(int length, ByteString prefix) {
        return EXTENTS.concat(wrap(ByteBuffer.allocate(Short.BYTES).putShort((short) length)))
                .concat(prefix);
    }

    static ByteString replacedOf(ByteString name) {
        return named('v', name);
    }

    static ByteString pinsOf(ByteString name) {
        return named('z', name);
    }

    static ByteString staged(ByteString name) {
        return STAGED.concat(name);
    }

    static ByteString stagedWrite(long serial) {
        return numbered('o', serial);
    }

    static ByteString sharedBytes(ByteString sha256) {
        return numbered('c').concat(sha256);
    }

    static ByteString sharers(ByteString sha256) {
        return numbered('r').concat(sha256);
    }

    static ByteString expiry(long serial) {
        return numbered('x', serial);
    }

    static ByteString arrival(long serial) {
        return numbered('a', serial);
    }

    static ByteString file(Ticket ticket) {
        return numbered('f', ticket.getIssuedAt(), ticket.getNonce());
    }

    static ByteString fileLinks(Ticket ticket) {
        return numbered('g', ticket.getIssuedAt(), ticket.getNonce());
    }

    static ByteString ticket(long issuedAt, long nonce) {
        return numbered('k', issuedAt, nonce);
    }

    static ByteString multipartEnd(Ticket upload) {
        return numbered('u', upload.getIssuedAt(), upload.getNonce(), upload.getKeyHash());
    }

    static ByteString multipartEndsFrom(long issuedAt) {
        return numbered('u', issuedAt);
    }

    static ByteString fence(int segment) {
        return numbered('b', segment);
    }

    static ByteString mark(long writer) {
        return numbered('m', writer);
    }

    static ByteString write(long writer, long sequence, int step) {
        return numbered('w', writer, sequence)
                .concat(wrap(ByteBuffer.allocate(Integer.BYTES).putInt(step)));
    }

    static long sequenceOfWrite(ByteString key) {
        return lastNumber(key.substring(0, 1 + 2 * Long.BYTES));
    }

    static ByteString receipt(long expiry, long home, long serial, long sequence) {
        return numbered('i', expiry, home ^ Long.MIN_VALUE, serial, sequence);
    }

    static ByteString withExpiry(ByteString receipt, long expiry) {
        return numbered('i', expiry).concat(receipt.substring(1 + Long.BYTES));
    }

    static ByteString expiredReceipts(long series, long lifeMillis) {
        return numbered('y', series, lifeMillis);
    }

    static long expiryOfReceipt(ByteString key) {
        return lastNumber(key.substring(0, 1 + Long.BYTES));
    }

    static long homeOfReceipt(ByteString key) {
        return lastNumber(key.substring(0, 1 + 2 * Long.BYTES)) ^ Long.MIN_VALUE;
    }

    static ByteString number(long value) {
        return wrap(ByteBuffer.allocate(Long.BYTES).putLong(value));
    }

    /** The number that ends a key, or that is a whole value. */
    static long lastNumber(ByteString bytes) {
        return bytes.substring(bytes.size() - Long.BYTES).asReadOnlyByteBuffer().getLong();
    }

    private static ByteString numbered(char kind, long... numbers) {
        return finish(ByteBuffer.allocate(1 + numbers.length * Long.BYTES).put((byte) kind), numbers);
    }

    private static ByteString named(char kind, ByteString name, long... numbers) {
        ByteBuffer key = ByteBuffer.allocate(1 + Short.BYTES + name.size() + numbers.length * Long.BYTES);
        name.copyTo(key.put((byte) kind).putShort((short) name.size()));
        return finish(key, numbers);
    }

    private static ByteString finish(ByteBuffer key, long[] numbers) {
        for (long number : numbers) {
            key.putLong(number);
        }
        return wrap(key);
    }

    private static ByteString wrap(ByteBuffer full) {
        return UnsafeByteOperations.unsafeWrap(full.array(), full.arrayOffset(), full.position());
    }
}
