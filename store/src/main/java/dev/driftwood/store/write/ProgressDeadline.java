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
    private static final long SHORT_FILE_BYTES = 2 << 20;

    /** Up to here, its standstills add up: only the time in which it moves is given back, within reason. */
    private static final long MEDIUM_FILE_BYTES = 8 << 20;

    private static final long LONGEST_STEP_NANOS = Duration.ofSeconds(1).toNanos();

    /** A node that is short of CPU takes many steps that are each just quick enough, and must not be excused them all. */
    private static final long MOST_EXCUSED_NANOS_A_BYTE = Duration.ofSeconds(2).toNanos() / (1 << 20);

    private final Optional<Duration> longestStandstill;
    private Deadline deadline;
    private long movedAt = System.nanoTime();
    private long excusedForMoving;

    private ProgressDeadline(Optional<Duration> longestStandstill, Deadline deadline) {
        this.longestStandstill = longestStandstill;
        this.deadline = deadline;
    }

    static ProgressDeadline until(Deadline deadline) {
        return new ProgressDeadline(Optional.empty(), deadline);
    }

    static ProgressDeadline forStream(Duration longestStandstill, Duration left) {
        return new ProgressDeadline(Optional.of(longestStandstill), Deadline.after(left));
    }

    synchronized Deadline deadline() {
        return deadline;
    }

    /** Gives back time that has just been spent on something other than the cluster. */
    synchronized void excuse(Duration spent) {
        longestStandstill.ifPresent(longest ->
                deadline = new Deadline(deadline.clock(), deadline.nanoTime() + spent.toNanos()).atMost(longest));
    }

    /** Whether each sign of progress starts the time again for a file of this size. */
    boolean isRenewable(long fileBytes) {
        return longestStandstill.isPresent() && fileBytes > MEDIUM_FILE_BYTES;
    }

    /** @param quiet how long the next step will show no progress even when all is well */
    synchronized void noteProgress(long fileBytes, Duration quiet) {
        long now = System.nanoTime();
        long unspent = (fileBytes - SHORT_FILE_BYTES) * MOST_EXCUSED_NANOS_A_BYTE - excusedForMoving;
        if (unspent > 0 && now - movedAt <= LONGEST_STEP_NANOS) {
            long step = Math.min(unspent, now - movedAt);
            excusedForMoving += step;
            excuse(Duration.ofNanos(step));
        }
        movedAt = now;
        longestStandstill
                .filter(_ -> isRenewable(fileBytes))
                .map(longest -> Deadline.after(longest.plus(quiet)))
                .filter(later -> later.nanoTime() - deadline.nanoTime() > 0)
                .ifPresent(later -> deadline = later);
    }
}
