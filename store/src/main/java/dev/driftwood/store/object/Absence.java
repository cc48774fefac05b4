package dev.driftwood.store.object;

/** A time in which a version had given way to newer ones, which were then deleted for good, or in which only a backup had it. */
public record Absence(long fromMillis, long untilMillis) {
    public static final Absence NONE = new Absence(0, 0);

    /** In an {@link Original}, this stands for the time of its put. */
    public static final long UNTIL_ITS_PUT = Long.MAX_VALUE;
}
