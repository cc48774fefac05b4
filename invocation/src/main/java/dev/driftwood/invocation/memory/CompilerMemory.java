package dev.driftwood.invocation.memory;

import dev.driftwood.base.Budget;
import dev.driftwood.wasm.job.JobMemory;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * The memory for the processes that prepare and compile modules on this node. They first use what the node's memory plan
 * has left over, which the store gives up meanwhile, and borrow the rest from the functions' budget. A budget of their own that was large enough for the
 * largest module would stand idle nearly always, and would make every other budget a third smaller. Thread-safe.
 */
public final class CompilerMemory implements JobMemory {
    /** Of the functions' budget, so that the rest always serves invocations. */
    private static final double MOST_BORROWED_SHARE = 0.8;

    private final long ownBytes;
    private final long mostBorrowedBytes;
    private final Budget functions;
    private final LongConsumer onOwnUse;

    private long ownBytesUsed;
    private long borrowedBytes;

    /** @param onOwnUse is told how much of {@code ownBytes} is in use, whenever that changes */
    public CompilerMemory(long ownBytes, Budget functions, LongConsumer onOwnUse) {
        this.onOwnUse = onOwnUse;
        this.ownBytes = ownBytes;
        this.mostBorrowedBytes = (long) (MOST_BORROWED_SHARE * (double) functions.capacityBytes());
        this.functions = functions;
    }

    @Override
    public long limitBytes() {
        return ownBytes + mostBorrowedBytes;
    }

    public synchronized long usedBytes() {
        return ownBytesUsed + borrowedBytes;
    }

    @Override
    public synchronized Optional<Lease> tryTake(long bytes) {
        long own = Math.min(bytes, ownBytes - ownBytesUsed);
        long borrowed = bytes - own;
        if (borrowedBytes + borrowed > mostBorrowedBytes) {
            return Optional.empty();
        }
        return functions.tryTake(borrowed).map(loan -> {
            ownBytesUsed += own;
            onOwnUse.accept(ownBytesUsed);
            borrowedBytes += borrowed;
            return () -> giveBack(own, borrowed, loan);
        });
    }

    private synchronized void giveBack(long own, long borrowed, Budget.Lease loan) {
        ownBytesUsed -= own;
        onOwnUse.accept(ownBytesUsed);
        borrowedBytes -= borrowed;
        loan.close();
    }
}
