package dev.driftwood.invocation.simulation;

/** Ways to break the protocol on purpose, to show that the simulator notices. */
enum Sabotage {
    NONE,
    FORGET_APPLIED_WRITES,
    GRANT_EVERY_INTENT,
    SETTLE_WITHOUT_BARRING,
    ANSWER_FROM_AN_OLD_VERSION,
    NEVER_RECOVER,
    LEAVE_APPLIED_WRITES_BEHIND,
    RAISE_THE_MARK_OF_A_SPLIT_SERIES;

    boolean needsSplits() {
        return this == LEAVE_APPLIED_WRITES_BEHIND || this == RAISE_THE_MARK_OF_A_SPLIT_SERIES;
    }
}
