package dev.driftwood.invocation.attempt;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Holds the bytes of one read, off the heap and within the budget, until the function has taken them. */
public final class ReadBuffer implements AutoCloseable {
    private final Budget memory;
    private final Attempt attempt;
    private final List<Budget.Lease> leases = new ArrayList<>();
    private final List<ByteBuf> buffers = new ArrayList<>();
    private long takenBytes;

    ReadBuffer(Budget memory, Attempt attempt) {
        this.memory = memory;
        this.attempt = attempt;
    }

    public ByteBuffer take(int bytes, Deadline deadline) throws SupersededException {
        leases.add(memory.tryTake(bytes)
                .or(() -> memory.take(bytes, deadline))
                .orElseThrow(
                        () -> new SupersededException("this node has no memory for a read of " + bytes + " bytes")));
        buffers.add(ByteBufAllocator.DEFAULT.directBuffer(bytes, bytes));
        takenBytes += bytes;
        attempt.lodger().ifPresent(lodger -> lodger.holdsBuffer(takenBytes));
        return buffers.getLast().nioBuffer(0, bytes);
    }

    /** It can then be used again. */
    @Override
    public void close() {
        buffers.forEach(ByteBuf::release);
        leases.forEach(Budget.Lease::close);
        buffers.clear();
        leases.clear();
        takenBytes = 0;
        attempt.lodger().ifPresent(lodger -> lodger.holdsBuffer(0));
    }
}
