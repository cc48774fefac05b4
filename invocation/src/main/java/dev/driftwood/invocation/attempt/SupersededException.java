package dev.driftwood.invocation.attempt;

/** This attempt should stop and leave the invocation to others. */
public final class SupersededException extends Exception {
    public SupersededException(String why) {
        super(why, null, false, false);
    }
}
