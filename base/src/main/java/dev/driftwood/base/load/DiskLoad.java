package dev.driftwood.base.load;

import java.time.Duration;

/**
 * A disk's load signal, which every reply between nodes carries.
 *
 * @param backlog how long a new read would wait for those that are ahead of it
 * @param nanosPerByte how slowly the disk has lately delivered while it had reads to serve
 */
public record DiskLoad(Duration backlog, double nanosPerByte) {
    public static final DiskLoad IDLE = new DiskLoad(Duration.ZERO, 0);

    /** A slow disk is avoided, and so would never be seen to recover unless its slowness were forgotten. */
    private static final Duration HALF_LIFE = Duration.ofSeconds(3);

    /** Waits below this are not worth refusing work for, or moving bytes across the network. */
    private static final Duration SHORT_WAIT = Duration.ofMillis(100);

    /** Disks are compared by how long they take for a typical object, and must differ by a clear factor. */
    private static final long TYPICAL_READ_BYTES = 4 << 20;

    private static final int CLEAR_FACTOR = 3;

    /** How long it would take until so many new bytes have been read. */
    public Duration timeFor(long bytes) {
        return backlog.plusNanos((long) (nanosPerByte * (double) bytes));
    }

    /** A disk with next to no queue takes a read of any size, since no later moment would serve it better. */
    public boolean admits(long bytes, Duration timeLeft) {
        return backlog.compareTo(SHORT_WAIT) < 0 || timeFor(bytes).compareTo(timeLeft) <= 0;
    }

    /** Whether the other disk, with its queue, is far quicker than this one would be without any. */
    public boolean isFarSlowerThan(DiskLoad other) {
        Duration bar = other.typicalTime().multipliedBy(CLEAR_FACTOR).plus(SHORT_WAIT);
        return nanosPerByte * TYPICAL_READ_BYTES > (double) bar.toNanos();
    }

    public Duration typicalTime() {
        return timeFor(TYPICAL_READ_BYTES);
    }

    /** What to assume once this figure is so many nanoseconds old. */
    public DiskLoad after(long ageNanos) {
        return new DiskLoad(
                Duration.ofNanos(Math.max(0, backlog.toNanos() - ageNanos)),
                nanosPerByte * Math.pow(0.5, (double) ageNanos / (double) HALF_LIFE.toNanos()));
    }
}
