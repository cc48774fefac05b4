package dev.driftwood.invocation.attempt;

/** This attempt should stop and leave the invocation to others. */
final class SupersededException extends Exception {
    SupersededException(String why) {
        super(why, null, false, false);
    }
}
