package dev.driftwood.replication;

import com.google.protobuf.ByteString;
import java.util.Optional;

/**
 * One machine's keys in one group, sorted as unsigned bytes. A view and its scans belong to the call that was given
 * them: they must not be kept, or used from another thread.
 */
public interface TableView {
    /** A value of this length lies apart from its key, and can be lost without it. */
    int LONG_VALUE_BYTES = 1 << 10;

    /**
     * A scan gives the key of a row even if its long value is damaged on this node.
     *
     * @param loss what asking for such a value throws
     */
    record Entry(ByteString key, ByteString value, Optional<RuntimeException> loss) {
        public Entry(ByteString key, ByteString value) {
            this(key, value, Optional.empty());
        }

        @Override
        public ByteString value() {
            if (loss.isPresent()) {
                throw loss.get();
            }
            return value;
        }

        /** Other replicas may have it. So a command that asks must do just what it would do for any long value. */
        public boolean hasLostValue() {
            return loss.isPresent();
        }
    }

    Optional<ByteString> get(ByteString key);

    /** Like {@link #get}, but gives a row whose value is lost as a scan does. */
    default Optional<Entry> find(ByteString key) {
        return get(key).map(value -> new Entry(key, value));
    }

    /** The entry with the greatest key that is not above {@code key}. */
    Optional<Entry> floor(ByteString key);

    /**
     * The entries from {@code from} up to but not including {@code to}, read as they are asked for. An empty {@code to}
     * means no upper bound. A scan may be abandoned at any point. The entry just returned may be replaced or deleted
     * during a scan; whether the scan sees any other write made since it began is unspecified.
     */
    Iterable<Entry> scan(ByteString from, ByteString to);

    /** The entries whose keys start with {@code prefix}. */
    default Iterable<Entry> scanPrefix(ByteString prefix) {
        return scan(prefix, endOf(prefix));
    }

    /** The least key above all that start with {@code prefix}; empty if there is none. */
    static ByteString endOf(ByteString prefix) {
        byte[] end = prefix.toByteArray();
        for (int i = end.length - 1; i >= 0; i--) {
            if (++end[i] != 0) {
                return ByteString.copyFrom(end, 0, i + 1);
            }
        }
        return ByteString.EMPTY;
    }
}
