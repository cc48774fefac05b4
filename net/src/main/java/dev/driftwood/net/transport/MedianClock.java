package dev.driftwood.net.transport;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * The time by most of the wall clocks that this node has heard of, its own among them. Every reply carries its sender's. Each is
 * kept running by the monotonic clock, so a node that is cut off still knows what the others' clocks say. Thread-safe.
 *
 * <p>Those may have been corrected since. So where this node's clock and the one that it heard last are both on one side of the
 * median, the bound on that side widens to the nearer of the two. One wrong clock alone widens nothing.
 */
public final class MedianClock {
    /** A slower reply says too little about when it was sent. */
    private static final Duration LONGEST_CALL = Duration.ofSeconds(1);

    /** Smaller changes are not noted, so most replies only read. */
    private static final long PRECISION_MILLIS = 100;

    private static final int MAX_PEERS = 4096;
    private static final Duration MEMORY = Duration.ofDays(1);

    private final InstantSource own;
    private final LongSupplier nanoTime;

    /** How far each peer's wall clock is ahead of this node's monotonic one. */
    private final Cache<NodeId, Long> offsetMillis = Caffeine.newBuilder()
            .maximumSize(MAX_PEERS)
            .expireAfterAccess(MEMORY)
            .executor(Runnable::run)
            .build();

    /** The offset of the peer that was heard last. */
    private volatile long lastOffsetMillis;

    MedianClock(InstantSource own, LongSupplier nanoTime) {
        this.own = own;
        this.nanoTime = nanoTime;
    }

    /** Of an even number of clocks, it goes by the earlier of the two in the middle. */
    public Instant earliest() {
        long[] millis = readings();
        return Instant.ofEpochMilli(Math.min(millis[(millis.length - 1) / 2], Math.max(own.millis(), lastHeard())));
    }

    /** The same, by the later of those. */
    public Instant latest() {
        long[] millis = readings();
        return Instant.ofEpochMilli(Math.max(millis[millis.length / 2], Math.min(own.millis(), lastHeard())));
    }

    void heard(NodeId peer, long wallMillis, long askedAtNanos, long repliedAtNanos) {
        if (repliedAtNanos - askedAtNanos > LONGEST_CALL.toNanos()) {
            return;
        }
        long offset = wallMillis - TimeUnit.NANOSECONDS.toMillis(repliedAtNanos);
        Long known = offsetMillis.getIfPresent(peer);
        if (known == null || Math.abs(offset - known) > PRECISION_MILLIS) {
            offsetMillis.put(peer, offset);
        }
        if (Math.abs(offset - lastOffsetMillis) > PRECISION_MILLIS) {
            lastOffsetMillis = offset;
        }
    }

    private long lastHeard() {
        return TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong()) + lastOffsetMillis;
    }

    private long[] readings() {
        long now = TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong());
        LongStream peers = offsetMillis.asMap().values().stream().mapToLong(offset -> now + offset);
        return LongStream.concat(LongStream.of(own.millis()), peers).sorted().toArray();
    }
}
