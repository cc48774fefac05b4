package dev.driftwood.store.object;

/** A time in which a version had given way to newer ones, which were then deleted for good. */
public record Absence(long fromMillis, long untilMillis) {
    public static final Absence NONE = new Absence(0, 0);
}
