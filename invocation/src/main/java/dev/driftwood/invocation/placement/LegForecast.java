package dev.driftwood.invocation.placement;

import dev.driftwood.continuation.Effect;
import java.time.Duration;

/** What a leg is expected to read and compute. */
public record LegForecast(long readBytes, long cpuNanos) {
    private static final long SHORT_NANOS = Duration.ofMillis(5).toNanos();

    /** Short work goes ahead of other work on every node, so it is never worth asking around for a free core. */
    public boolean isShort() {
        return cpuNanos < SHORT_NANOS;
    }

    /** A leg that has outrun its forecast is expected to go on in proportion to how far it has come. */
    LegForecast less(long bytesSoFar, long cpuNanosSoFar) {
        return new LegForecast(left(readBytes, bytesSoFar), left(cpuNanos, cpuNanosSoFar));
    }

    /** Knowing the read that is due, which is the least that will be read, and the object's end, which is the most. */
    public LegForecast within(Effect.Read read) {
        return new LegForecast(Math.clamp(readBytes, read.length(), read.objectBytes() - read.offset()), cpuNanos);
    }

    private static long left(long whole, long done) {
        return Math.abs(whole - done) + done / 8;
    }
}
