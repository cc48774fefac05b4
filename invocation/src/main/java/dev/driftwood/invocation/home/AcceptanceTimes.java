package dev.driftwood.invocation.home;

import java.time.Duration;

/** The ages of a send at which it is accepted or refused, if its function has not ended before. They count from its arrival. */
public final class AcceptanceTimes {
    /** A send must be proposed to its home within this time of resolving its function, or its code might be collected. */
    public static final Duration TIME_TO_ACCEPT = Duration.ofSeconds(15);

    /** A client that waits cannot see when it was accepted, so a longer delay would come out of its promised 30 seconds. */
    static final Duration LATEST_PROPOSAL = Duration.ofSeconds(5);

    /** The time for a word from one node to another, when both are busy. */
    private static final Duration STEP = LATEST_PROPOSAL.dividedBy(10);

    /** Its gateway stops waiting for a word from its attempt. */
    static final Duration SILENT_AT = LATEST_PROPOSAL.minus(STEP);

    /** An attempt that has rivals for its keys, and has not reached its commit, asks to be accepted. */
    public static final Duration RIVALS_ASK_AT = SILENT_AT.minus(STEP.multipliedBy(2));

    /** Any other does so, or asks to be refused if it is still held back. */
    public static final Duration ASK_AT = RIVALS_ASK_AT.minus(STEP);

    /** An attempt may ask this much later, and still be heard before it passes for silent. */
    static final Duration LONGEST_EXCUSE = SILENT_AT.minus(STEP).minus(ASK_AT);

    private AcceptanceTimes() {}
}
