package dev.driftwood.invocation.attempt;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Holds the bytes of one read, off the heap and within the budget, until the function has taken them. */
final class ReadBuffer implements AutoCloseable {
    private final Budget memory;
    private Budget.@Nullable Lease lease;
    private @Nullable ByteBuf buffer;

    ReadBuffer(Budget memory) {
        this.memory = memory;
    }

    ByteBuffer take(int bytes, Deadline deadline) throws SupersededException {
        lease = memory.tryTake(bytes)
                .or(() -> memory.take(bytes, deadline))
                .orElseThrow(
                        () -> new SupersededException("this node has no memory for a read of " + bytes + " bytes"));
        buffer = ByteBufAllocator.DEFAULT.directBuffer(bytes, bytes);
        return buffer.nioBuffer(0, bytes);
    }

    long bytes() {
        return buffer == null ? 0 : buffer.capacity();
    }

    @Override
    public void close() {
        if (buffer != null) {
            buffer.release();
        }
        if (lease != null) {
            lease.close();
        }
    }
}
