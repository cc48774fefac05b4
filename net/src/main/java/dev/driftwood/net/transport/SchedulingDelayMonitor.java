package dev.driftwood.net.transport;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * How long a message that has arrived waits for a thread, here or at the nodes that this one calls. Thread-safe.
 *
 * <p>That wait grows only when a node's own work fills its cores. A dead peer, an election or a slow disk makes calls
 * slow too, but adds nothing to it, so they are not mistaken for overload. Replies carry the wait that their request
 * had, so a peer counts by as much as this node uses it.
 *
 * <p>A mean over peers shows a cluster that is full, and hides a few full nodes among hundreds. So a node that lags far
 * more than its peers is <em>swamped</em>: it says so on every reply, and work that has a choice goes elsewhere. One
 * that is swamped because it is given almost no CPU is also <em>starved</em>: see {@link CpuStarvationDetector}.
 */
public final class SchedulingDelayMonitor {
    private static final long READING_NANOS = Duration.ofMillis(10).toNanos();

    /** A commit waits about six times, and giving up on an invocation takes three commits. */
    static final long SWAMPED_NANOS = Duration.ofMillis(100).toNanos();

    /** A node that lags less than this keeps up, however idle its peers are. */
    private static final long COMFORTABLE_NANOS = Duration.ofMillis(25).toNanos();

    private static final int SWAMPED_OVER_PEERS = 2;

    /** A collection or a burst is over sooner than this. Time spent well counts against it, at a discount. */
    private static final long LASTING_NANOS = Duration.ofSeconds(1).toNanos();

    private static final int WELL_TIME_DISCOUNT = 3;

    /** So many that one pause, however long, does not make a node swamped. */
    private static final int TICKS_AVERAGED = 6;

    private final LongSupplier nanoTime;
    private final CpuStarvationDetector starvation;
    private final RecentWaitMean here = new RecentWaitMean();
    private final RecentWaitMean atPeers = new RecentWaitMean();
    private final LongSupplier lagOfPeers;
    private long latenessNanos;
    private long swampedForNanos;
    private volatile Reading last;

    private record Reading(
            long at, Duration lag, long ownNanos, boolean isSwamped, boolean isStarved, long keepsUpSince) {}

    /** @param lagOfPeers see {@link PeerTable#lagOfPeersNanos} */
    SchedulingDelayMonitor(
            LongSupplier nanoTime, LongSupplier lagOfPeers, LongSupplier cpuNanos, Consumer<Duration> spin) {
        this.lagOfPeers = lagOfPeers;
        this.nanoTime = nanoTime;
        long now = nanoTime.getAsLong();
        starvation = new CpuStarvationDetector(cpuNanos, spin, now);
        last = new Reading(now, Duration.ZERO, 0, false, false, now);
    }

    void waitedHere(long nanos) {
        here.add(nanos);
    }

    /** Also for a request that waited here, because the peer could not keep up with those before it. */
    public void waitedAtPeer(long nanos) {
        atPeers.add(nanos);
    }

    /** While the whole process is held back, messages wait unseen in the kernel. Only a timer shows that. */
    synchronized void tickedLate(long nanos) {
        latenessNanos += (Math.min(nanos, RecentWaitMean.LONGEST_NANOS) - latenessNanos) / TICKS_AVERAGED;
    }

    /** Here or at peers, whichever is longer. A swamped node's counts double, since its clients have better nodes. */
    public Duration recent() {
        return read().lag();
    }

    /** How far behind this node itself is. */
    long ownNanos() {
        return read().ownNanos();
    }

    /** Whether this node is far behind just now, and its peers are not. */
    public boolean isSwamped() {
        return read().isSwamped();
    }

    /** Whether this node gets so little CPU that it must do nothing but consensus. It is then swamped too. */
    public boolean isStarved() {
        return read().isStarved();
    }

    /** For how long this node has lagged little, or not much more than its peers. */
    public Duration keptUpFor() {
        Reading reading = read();
        return Duration.ofNanos(reading.at() - reading.keepsUpSince());
    }

    private Reading read() {
        Reading reading = last;
        return nanoTime.getAsLong() - reading.at() < READING_NANOS ? reading : readAfresh();
    }

    private synchronized Reading readAfresh() {
        long now = nanoTime.getAsLong();
        long elapsed = now - last.at();
        long waitHere = here.meanAfter(elapsed);
        long waitAnywhere = Math.max(waitHere, atPeers.meanAfter(elapsed));
        long own = Math.max(waitHere, latenessNanos);
        boolean isBehindPeers = own > COMFORTABLE_NANOS && own > SWAMPED_OVER_PEERS * lagOfPeers.getAsLong();
        boolean isSwamped = isBehindPeers && own > SWAMPED_NANOS;
        boolean isLasting = isLasting(isSwamped, elapsed);
        boolean isStarved = starvation.update(now, isLasting, isBehindPeers);
        last = new Reading(
                now,
                Duration.ofNanos(isSwamped ? 2 * own : waitAnywhere),
                own,
                isSwamped || isStarved,
                isStarved,
                isStarved || isBehindPeers ? now : last.keepsUpSince());
        return last;
    }

    private boolean isLasting(boolean isSwamped, long elapsed) {
        long change = isSwamped ? Math.min(elapsed, RecentWaitMean.LONGEST_NANOS) : -elapsed / WELL_TIME_DISCOUNT;
        swampedForNanos = Math.clamp(swampedForNanos + change, 0, LASTING_NANOS);
        return isSwamped && swampedForNanos == LASTING_NANOS;
    }
}
