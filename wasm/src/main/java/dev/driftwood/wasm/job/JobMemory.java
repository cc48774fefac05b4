package dev.driftwood.wasm.job;

import java.io.IOException;
import java.util.Optional;

/** The budget that compilers' processes draw on. Thread-safe. */
public interface JobMemory {
    /** For a process that is not a node: every request is granted, but a hostile module is still stopped. */
    JobMemory UNBUDGETED = upTo(4L << 30);

    interface Lease extends AutoCloseable {
        @Override
        void close();
    }

    /** Others held the memory for as long as a job could wait. That says nothing about the module. */
    final class Unavailable extends IOException {
        Unavailable(long bytes) {
            super("this node cannot spare " + (bytes >> 20) + " MiB for a compiler now; try again later");
        }
    }

    /** The most that one job may use. A module that needs more is refused. */
    long limitBytes();

    /** Takes all of the bytes or none, and never waits. */
    Optional<Lease> tryTake(long bytes);

    static JobMemory upTo(long limitBytes) {
        return new JobMemory() {
            @Override
            public long limitBytes() {
                return limitBytes;
            }

            @Override
            public Optional<Lease> tryTake(long bytes) {
                return Optional.of(() -> {});
            }
        };
    }
}
