package dev.driftwood.store.write;

import static dev.driftwood.store.shard.ObjectMachine.MAX_INLINE_BYTES;
import static dev.driftwood.store.shard.ObjectMachine.MAX_INLINE_EXTENT_BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.driftwood.base.Budget;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayList;
import java.util.List;

/** The beginning of a streamed body, which is read into memory to see whether all of it can ride in the log. For one thread. */
final class BufferedBodyPrefix implements AutoCloseable {
    /**
     * Only one part in {@link SpoolFile#STEPS_IN_MEMORY} of the uploads' budget may be on the heap. Content for the log is there
     * twice: as it was read, and in its command.
     */
    static final long CHARGE_FOR_AN_EXTENT_BYTES = SpoolFile.STEPS_IN_MEMORY * 2 * MAX_INLINE_EXTENT_BYTES;

    private final InputStream body;
    private final List<Budget.Lease> leases = new ArrayList<>();
    private ByteString bytes = ByteString.EMPTY;
    private boolean isWhole;

    /** Reads the first extent, for which the caller has been charged. */
    BufferedBodyPrefix(ReadableByteChannel body) throws IOException {
        this.body = Channels.newInputStream(body);
        read(MAX_INLINE_EXTENT_BYTES + 1);
    }

    /** Stops at the body's end, once it is too long for the log, or when the budget has no room. */
    void readOn(Budget memory) throws IOException {
        while (!isWhole
                && bytes.size() <= MAX_INLINE_BYTES
                && memory.tryTake(CHARGE_FOR_AN_EXTENT_BYTES).map(leases::add).isPresent()) {
            read(MAX_INLINE_EXTENT_BYTES);
        }
    }

    private void read(int most) throws IOException {
        byte[] next = body.readNBytes(most);
        bytes = bytes.concat(UnsafeByteOperations.unsafeWrap(next));
        isWhole = next.length < most;
    }

    boolean isWhole() {
        return isWhole;
    }

    ByteString bytes() {
        return bytes;
    }

    /** Its caller is about to wait for the same budget, and must hold none of it meanwhile. */
    void release() {
        leases.forEach(Budget.Lease::close);
        leases.clear();
    }

    @Override
    public void close() {
        release();
        bytes = ByteString.EMPTY;
    }
}
