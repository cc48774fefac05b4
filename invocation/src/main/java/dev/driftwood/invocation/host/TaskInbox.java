package dev.driftwood.invocation.host;

import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.wire.TaskReport;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The reports of a fork's tasks. A result is charged to their parent from the moment that it arrives. Thread-safe. */
final class TaskInbox implements AutoCloseable {
    private final BlockingQueue<TaskReport> reports = new LinkedBlockingQueue<>();
    private final GuestMemoryLease parent;
    private boolean isClosed;

    TaskInbox(GuestMemoryLease parent) {
        this.parent = parent;
    }

    /** Returns whether the parent still waits. A result that finds no memory is dropped, and its task is run again. */
    synchronized boolean add(TaskReport report) {
        if (isClosed) {
            return false;
        }
        return reports.add(
                !report.hasEnding()
                                || parent.tryHoldForAnswer(report.getEnding().getSerializedSize())
                        ? report
                        : TaskReport.newBuilder()
                                .setRun(report.getRun())
                                .setStopped("its parent's node had no memory for its result")
                                .build());
    }

    Optional<TaskReport> await(Duration patience) {
        try {
            return Optional.ofNullable(reports.poll(patience.toNanos(), TimeUnit.NANOSECONDS));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("a parent was interrupted", e);
        }
    }

    /** Nothing is charged afterwards, since the parent may have left. */
    @Override
    public synchronized void close() {
        isClosed = true;
    }
}
