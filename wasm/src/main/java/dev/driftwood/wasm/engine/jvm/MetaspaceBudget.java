package dev.driftwood.wasm.engine.jvm;

import dev.driftwood.wasm.MemoryRefused;
import dev.driftwood.wasm.engine.Engine;
import java.lang.ref.Cleaner;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the classes that very long modules define beyond what they {@linkplain Engine.Code#MOST_COUNTED_BYTES count for}. A real
 * program calls few of its functions, but a hostile one can call them all, and a class stays in memory for as long as its module.
 * Thread-safe.
 */
final class MetaspaceBudget {
    /** The heap's limit is all that is known here of the process's size. */
    static final MetaspaceBudget OF_PROCESS = new MetaspaceBudget(
            Engine.Code.MOST_COUNTED_BYTES, Runtime.getRuntime().maxMemory() / 2);

    /** Only the collector finds the classes that nobody uses any more, but no function may keep it running. */
    private static final Duration BETWEEN_COLLECTIONS = Duration.ofMinutes(1);

    private static final Cleaner CLEANER = Cleaner.create();

    private final long freeBytesOfEach;
    private final long capacityBytes;
    private long usedBytes;
    private long nextCollectionNanos = System.nanoTime();

    MetaspaceBudget(long freeBytesOfEach, long capacityBytes) {
        this.freeBytesOfEach = freeBytesOfEach;
        this.capacityBytes = capacityBytes;
    }

    /** What it has paid is given back once it is unreachable. */
    Account openAccount() {
        var definedBytes = new AtomicLong();
        var account = new Account(definedBytes);
        CLEANER.register(account, () -> giveBack(excessOf(definedBytes.get())));
        return account;
    }

    /** For one class loader, which uses it under its own lock. */
    final class Account {
        private final AtomicLong definedBytes;

        private Account(AtomicLong definedBytes) {
            this.definedBytes = definedBytes;
        }

        /** Throws {@link MemoryRefused}, which the JVM does not hold against the class as it would an error of linkage. */
        void pay(int bytes) {
            take(excessOf(definedBytes.get() + bytes) - excessOf(definedBytes.get()));
            definedBytes.addAndGet(bytes);
        }
    }

    private long excessOf(long definedBytes) {
        return Math.max(0, definedBytes - freeBytesOfEach);
    }

    private synchronized void take(long bytes) {
        if (usedBytes + bytes > capacityBytes) {
            if (System.nanoTime() - nextCollectionNanos >= 0) {
                nextCollectionNanos = System.nanoTime() + BETWEEN_COLLECTIONS.toNanos();
                System.gc();
            }
            throw new MemoryRefused();
        }
        usedBytes += bytes;
    }

    private synchronized void giveBack(long bytes) {
        usedBytes -= bytes;
    }
}
