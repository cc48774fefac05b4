package dev.driftwood.store.write;

import dev.driftwood.base.Deadline;
import java.time.Duration;
import java.util.Optional;

/**
 * When a write gives up. A stream's deadline moves: time spent waiting for its body is not held against the cluster, and
 * a long file may take any time while it keeps moving. Thread-safe.
 */
final class ProgressDeadline {
    /** Up to here, a file has one deadline for all its steps, as a small value has. */
    static final long SHORT_FILE_BYTES = 2 << 20;

    /** Up to here, its client is promised an answer in bounded time, so only the bytes beyond a short file earn any. */
    private static final long BOUNDED_FILE_BYTES = 4 << 20;

    private static final long BOUNDED_NANOS_A_BYTE = Duration.ofSeconds(2).toNanos() / (1 << 20);

    /** A longer file goes on for as long as a majority takes 64 KiB of it a second. */
    private static final long SLOWEST_NANOS_A_BYTE = Duration.ofSeconds(1).toNanos() / (64 << 10);

    /** Up to here, its standstills add up. */
    private static final long MEDIUM_FILE_BYTES = 8 << 20;

    private final Optional<Duration> longestStandstill;
    private Deadline deadline;
    private long bytesAtAMajority;
    private long earnedNanos;

    private ProgressDeadline(Optional<Duration> longestStandstill, Deadline deadline) {
        this.longestStandstill = longestStandstill;
        this.deadline = deadline;
    }

    static ProgressDeadline until(Deadline deadline) {
        return new ProgressDeadline(Optional.empty(), deadline);
    }

    static ProgressDeadline forStream(Duration longestStandstill, Deadline first) {
        return new ProgressDeadline(Optional.of(longestStandstill), first);
    }

    synchronized Deadline deadline() {
        return deadline;
    }

    /** Gives back time that has just been spent on something other than the cluster. */
    synchronized void excuse(Duration spent) {
        longestStandstill.ifPresent(longest ->
                deadline = new Deadline(deadline.clock(), deadline.nanoTime() + spent.toNanos()).atMost(longest));
    }

    /** Says how much of the file a majority of its holders has. Each new byte earns time. */
    synchronized void noteDelivered(long bytes, long fileBytes) {
        earn(Math.max(0, bytes - bytesAtAMajority), fileBytes);
        bytesAtAMajority = Math.max(bytesAtAMajority, bytes);
    }

    /** Says that a holder has dropped the file's chunks, so they must all go again. */
    synchronized void noteDropped(long fileBytes) {
        earn(fileBytes, fileBytes);
        bytesAtAMajority = 0;
    }

    private void earn(long bytes, long fileBytes) {
        long most = fileBytes > BOUNDED_FILE_BYTES
                ? Long.MAX_VALUE
                : (fileBytes - SHORT_FILE_BYTES) * BOUNDED_NANOS_A_BYTE - earnedNanos;
        long nanos = Math.min(most, bytes * SLOWEST_NANOS_A_BYTE);
        if (nanos > 0) {
            long before = deadline.nanoTime();
            excuse(Duration.ofNanos(nanos));
            earnedNanos += deadline.nanoTime() - before;
        }
    }

    /** Whether each sign of progress starts the time again for a file of this size. */
    boolean isRenewable(long fileBytes) {
        return longestStandstill.isPresent() && fileBytes > MEDIUM_FILE_BYTES;
    }

    /** @param quiet how long the next step will show no progress even when all is well */
    synchronized void noteProgress(long fileBytes, Duration quiet) {
        longestStandstill
                .filter(_ -> isRenewable(fileBytes))
                .map(longest -> Deadline.after(deadline.clock(), longest.plus(quiet)))
                .filter(later -> later.nanoTime() - deadline.nanoTime() > 0)
                .ifPresent(later -> deadline = later);
    }
}
