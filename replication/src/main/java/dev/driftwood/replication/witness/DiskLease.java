package dev.driftwood.replication.witness;

import java.time.Duration;

/** For how long a disk is vouched for. Rounds extend it, and {@link DiskLeaseRenewal} does while they are late. */
final class DiskLease {
    private final WitnessEnvironment node;
    private final Object lock;
    private final Runnable attemptRenewal;
    private volatile long end;
    private boolean isWatched;

    /** No renewal extends the lease beyond this, so that a disk which has stalled falls silent. */
    private long stalledAt;

    /** @param lock held by whoever extends it, and while a renewal is attempted */
    DiskLease(WitnessEnvironment node, Object lock, Runnable attemptRenewal) {
        this.node = node;
        this.lock = lock;
        this.attemptRenewal = attemptRenewal;
        end = node.nanoTime();
        stalledAt = end;
    }

    long nanosLeft() {
        return end - node.nanoTime();
    }

    boolean isShort() {
        return nanosLeft() <= WitnessProtocol.LEASE.toNanos() / 2;
    }

    void extendByRound(long beganAt) {
        stalledAt += Math.max(0, beganAt + WitnessProtocol.LONGEST_ROUND.toNanos() - stalledAt);
        extendByRenewal(beganAt);
    }

    void extendByRenewal(long beganAt) {
        long next = beganAt + Math.min(WitnessProtocol.LEASE.toNanos(), stalledAt - beganAt);
        if (next - end > 0) {
            end = next;
        }
    }

    /** While rounds are on time, the timer finds the lease extended, and no renewal is sent. */
    void watch() {
        if (!isWatched && stalledAt - node.nanoTime() > 0) {
            isWatched = true;
            node.schedule(
                    Duration.ofNanos(Math.max(0, nanosLeft() - WitnessProtocol.LEASE.toNanos() / 2)),
                    this::renewIfShort);
        }
    }

    private void renewIfShort() {
        synchronized (lock) {
            if (isShort() && stalledAt - node.nanoTime() > 0) {
                attemptRenewal.run();
                node.schedule(DiskLeaseRenewal.INTERVAL, this::renewIfShort);
            } else {
                isWatched = false;
                watch();
            }
        }
    }
}
