package dev.driftwood.lab.chaos.history;

import java.time.Duration;
import java.time.temporal.ChronoUnit;

/** A stretch of time, in microseconds since 1970. */
public record Span(long start, long end) {
    /** The end of something that may still be going on. */
    public static final long NEVER = Long.MAX_VALUE;

    private static final long ORIGIN = System.currentTimeMillis() * 1000;
    private static final long ORIGIN_NANOS = System.nanoTime();

    /** The wall clock as it was when this process began, carried forward by a clock that never jumps. */
    public static long now() {
        return ORIGIN + (System.nanoTime() - ORIGIN_NANOS) / 1000;
    }

    public boolean precedes(Span other) {
        return end < other.start;
    }

    /** Its start counts, and its end does not. */
    public boolean includes(long time) {
        return start <= time && time < end;
    }

    public boolean overlaps(Span other) {
        return !precedes(other) && !other.precedes(this);
    }

    public Duration length() {
        return Duration.of(end - start, ChronoUnit.MICROS);
    }
}
