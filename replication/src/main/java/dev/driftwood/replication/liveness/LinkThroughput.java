package dev.driftwood.replication.liveness;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How fast bulk bytes have lately crossed one of this node's paths: all that arrived, over the time that anything was on
 * its way. Nobody is told a link's speed, and this figure includes whatever else is using it. Thread-safe.
 *
 * <p>A link that looks slow is avoided, and would never be seen to recover. So while it is unused its figure drifts back
 * towards hope, until someone finds it worth trying.
 *
 * <p>Trying is dear on a link that payloads such as continuations have filled by themselves. But they show it: they take
 * much longer than a bare question does. So the link is never thought faster than they find it.
 */
public final class LinkThroughput {
    /** About what one core can receive and check. */
    private static final double HOPED_NANOS_PER_BYTE = 1;

    private static final double BUSY_HALF_LIFE_NANOS = Duration.ofMillis(200).toNanos();
    private static final double IDLE_HALF_LIFE_NANOS = Duration.ofSeconds(3).toNanos();

    /** Evidence is weighed against this much hope, so that one small, unlucky transfer proves little. */
    private static final double PRIOR_BYTES = 128 << 10;

    private static final double NEW_MESSAGES_WEIGHT = 1.0 / 8;

    private final LongSupplier nanoTime;
    private long bytesUnderWay;
    private long accountedAt;
    private double recentBytes;
    private double recentBusyNanos;
    private double questionNanos;
    private double parcelNanos;
    private double parcelBytes;

    LinkThroughput(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.accountedAt = nanoTime.getAsLong();
    }

    /** Close the transfer when it ends, however it ends. */
    public synchronized Transfer begin(long bytes) {
        account();
        bytesUnderWay += bytes;
        return new Transfer(bytes);
    }

    public synchronized double nanosPerByte() {
        account();
        return Math.max(
                (recentBusyNanos + PRIOR_BYTES * HOPED_NANOS_PER_BYTE) / (recentBytes + PRIOR_BYTES),
                (parcelNanos - questionNanos) / (parcelBytes + PRIOR_BYTES));
    }

    /** Notes a round trip that carried next to nothing. What it takes is owed to busy cores, and not to the link. */
    public synchronized void answered(Duration took) {
        account();
        questionNanos += ((double) took.toNanos() - questionNanos) * NEW_MESSAGES_WEIGHT;
    }

    /** Notes a round trip that carried too little to count as a transfer. */
    public synchronized void delivered(long bytes, Duration took) {
        account();
        parcelNanos += ((double) took.toNanos() - parcelNanos) * NEW_MESSAGES_WEIGHT;
        parcelBytes += ((double) bytes - parcelBytes) * NEW_MESSAGES_WEIGHT;
    }

    /** How long the transfers that are under way will take. */
    public synchronized Duration backlog() {
        return Duration.ofNanos((long) (nanosPerByte() * (double) bytesUnderWay));
    }

    private void account() {
        long now = nanoTime.getAsLong();
        double elapsed = (double) (now - accountedAt);
        accountedAt = now;
        double remembered = Math.pow(0.5, elapsed / IDLE_HALF_LIFE_NANOS);
        questionNanos *= remembered;
        parcelNanos *= remembered;
        if (bytesUnderWay > 0) {
            double kept = Math.pow(0.5, elapsed / BUSY_HALF_LIFE_NANOS);
            recentBytes *= kept;
            recentBusyNanos = recentBusyNanos * kept + (1 - kept) * BUSY_HALF_LIFE_NANOS / Math.log(2);
        } else if (recentBusyNanos > recentBytes * HOPED_NANOS_PER_BYTE) {
            double hoped = recentBytes * HOPED_NANOS_PER_BYTE;
            recentBusyNanos = hoped + (recentBusyNanos - hoped) * remembered;
        }
    }

    public final class Transfer implements AutoCloseable {
        private final long bytes;
        private boolean arrived;

        private Transfer(long bytes) {
            this.bytes = bytes;
        }

        public void arrived() {
            arrived = true;
        }

        @Override
        public void close() {
            synchronized (LinkThroughput.this) {
                account();
                bytesUnderWay -= bytes;
                recentBytes += arrived ? (double) bytes : 0;
            }
        }
    }
}
