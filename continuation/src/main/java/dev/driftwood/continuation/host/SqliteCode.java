package dev.driftwood.continuation.host;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.driftwood.wasm.mapped.MappedBytes;
import org.jspecify.annotations.Nullable;

/** Recognises a new database, which has no {@link SqliteHeader} yet, by the program that reads it. Thread-safe. */
public final class SqliteCode {
    /** What SQLite calls its way of locking with folders. */
    private static final byte[] LOCKING_STYLE = "unix-dotfile".getBytes(US_ASCII);

    private final MappedBytes image;

    /** Null until it is needed, since an image may be large. */
    private volatile @Nullable Boolean isInImage;

    public SqliteCode(MappedBytes image) {
        this.image = image;
    }

    /** Whether the program has SQLite in it, and this is the read with which that opens a database. */
    boolean opensByReading(long offset, long length) {
        if (offset != 0 || length != SqliteHeader.BYTES) {
            return false;
        }
        Boolean known = isInImage;
        if (known == null) {
            known = image.contains(LOCKING_STYLE);
            isInImage = known;
        }
        return known;
    }
}
