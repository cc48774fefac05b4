package dev.driftwood.replication;

/** The command may have reached a log. It may have been applied, may be applied later, or may never be. */
public final class OutcomeUnknown extends GroupFailure {
    public OutcomeUnknown(String why) {
        super(why);
    }
}
