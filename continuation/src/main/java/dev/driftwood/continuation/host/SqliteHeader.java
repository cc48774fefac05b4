package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Answer;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * Recognises SQLite's databases, whose locks can be released after a failure because SQLite says when they are whole.
 *
 * <pre>
 * 0 "SQLite format 3" and a NUL (16)   16 bytes in a page, or 1 for 65,536 (2)   28 pages (4)      big-endian
 * </pre>
 */
final class SqliteHeader {
    static final int BYTES = 100;

    private static final ByteString MAGIC = ByteString.copyFromUtf8("SQLite format 3\0");
    private static final int PAGE_BYTES_AT = 16;
    private static final int PAGES_AT = 28;

    private SqliteHeader() {}

    static boolean begins(Answer.Bytes file) {
        if (file.length() < BYTES) {
            return false;
        }
        byte[] start = new byte[MAGIC.size()];
        file.source().copy(0, MemorySegment.ofArray(start));
        return ByteString.copyFrom(start).equals(MAGIC);
    }

    /** Whether it is a database, and has all the pages that it says it has. */
    static boolean isWholeDatabase(ByteString file) {
        if (file.size() < BYTES || !file.startsWith(MAGIC)) {
            return false;
        }
        ByteBuffer header = ByteBuffer.wrap(file.substring(0, BYTES).toByteArray());
        int pageBytes = header.getChar(PAGE_BYTES_AT);
        return file.size() >= (pageBytes == 1 ? 1 << 16 : pageBytes) * Integer.toUnsignedLong(header.getInt(PAGES_AT));
    }
}
