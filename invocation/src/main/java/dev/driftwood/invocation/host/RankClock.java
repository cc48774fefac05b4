package dev.driftwood.invocation.host;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.home.Uptime;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The time by which rivals for a key are ordered, whichever gateways they came through. Thread-safe.
 *
 * <p>It runs as this node's monotonic clock does, and jumps forward to any later reading that a peer tells of. So all nodes soon agree,
 * however their wall clocks are set, and a call that was sent after another never ranks far ahead of it. It is no date.
 */
public final class RankClock {
    private final MonotonicClock clock;
    private final AtomicLong offsetMillis;

    /** @param start the date, so that calls from before a restart of the whole cluster still come first */
    public RankClock(MonotonicClock clock, Instant start) {
        this.clock = clock;
        offsetMillis = new AtomicLong(start.toEpochMilli() - monotonicMillis());
    }

    public long millis() {
        return monotonicMillis() + offsetMillis.get();
    }

    /** Call it as the node starts, when its machine has been up for so long. */
    public Supplier<Uptime> uptimeFromNow(Duration sinceBoot) {
        long startedAt = monotonicMillis();
        return () -> {
            Instant start = Instant.ofEpochMilli(startedAt + offsetMillis.get());
            return new Uptime(start.minus(sinceBoot), start, Instant.ofEpochMilli(millis()));
        };
    }

    void advanceTo(long peersMillis) {
        offsetMillis.accumulateAndGet(peersMillis - monotonicMillis(), Math::max);
    }

    private long monotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.nanos());
    }
}
