package dev.driftwood.invocation.function;

import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.wasm.job.JobMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What one deployment holds of the compilers' budget: its laid-out data, and the memory of its
 * start-up. It keeps the most that it has needed until it is closed. Thread-safe.
 */
final class DeploymentMemory implements RunSupervisor, AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    private final JobMemory budget;
    private final List<JobMemory.Lease> leases = new ArrayList<>();
    private long leasedBytes;
    private long usedBytes;

    DeploymentMemory(JobMemory budget) {
        this.budget = budget;
    }

    /** It waits a while for memory that a compiler is using. */
    @Override
    public synchronized boolean tryReserve(long bytes) {
        if (usedBytes + bytes > budget.limitBytes()) {
            return false;
        }
        Deadline deadline = Deadline.after(PATIENCE);
        while (usedBytes + bytes > leasedBytes) {
            Optional<JobMemory.Lease> lease = budget.tryTake(usedBytes + bytes - leasedBytes);
            if (lease.isPresent()) {
                leases.add(lease.get());
                leasedBytes = usedBytes + bytes;
            } else if (!deadline.pause(RETRY_PAUSE)) {
                return false;
            }
        }
        usedBytes += bytes;
        return true;
    }

    @Override
    public synchronized void release(long bytes) {
        usedBytes -= bytes;
    }

    /** A deployment goes on if its client leaves, and its start-up is bounded by the function's own CPU limit. */
    @Override
    public boolean isCancelled() {
        return false;
    }

    @Override
    public synchronized void close() {
        leases.forEach(JobMemory.Lease::close);
        leases.clear();
        leasedBytes = 0;
    }
}
