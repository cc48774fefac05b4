package dev.driftwood.invocation.simulation;

import java.util.EnumSet;
import java.util.Set;

/** Ways to break the protocol on purpose, to show that the simulator notices. */
enum Sabotage {
    NONE,
    FORGET_APPLIED_WRITES,
    GRANT_EVERY_INTENT,
    SETTLE_WITHOUT_BARRING,
    ANSWER_FROM_AN_OLD_VERSION,
    NEVER_RECOVER,
    LEAVE_APPLIED_WRITES_BEHIND,
    RAISE_THE_MARK_OF_A_SPLIT_SERIES,
    /** No circuit breaker ever opens, so work for a dead shard is accepted, and is tried again and again. */
    IGNORE_DEAD_SHARDS,
    /** Invocations are not suspended, so their time runs out while the shard that they write is down. */
    NEVER_SUSPEND,
    /** Nothing looks ahead before a first write, so calls write and then meet the dead shard. */
    WRITE_WITHOUT_A_DRY_RUN,
    /** Witnesses are chosen as if any three nodes shared a shard, so that one rack can hold too many of them. */
    REPLACE_WITNESSES_WITH_ANY_NODE,
    /** The witnesses are the voters of only two shards, so that a cut into halves can take too many of them. */
    TAKE_WITNESSES_FROM_TWO_SHARDS,
    /** A disk is cleared because nobody accuses it. */
    TAKE_SILENCE_FOR_AN_ANSWER,
    COUNT_A_PROMISE_BEFORE_IT_IS_WITNESSED,
    /** What a machine remembers of its disk goes back in time with the disk. */
    KEEP_THE_BOOT_RECORD_ON_THE_DISK,
    END_THOUGH_THE_FINAL_WRITE_WAS_REFUSED,
    WRITE_BEFORE_LOOKING_FOR_THE_RECORD,
    APPLY_A_FINAL_WRITE_DESPITE_AN_INTENT,
    LET_THE_HOLDER_PROPOSE_ACCEPTANCE,
    CHOOSE_A_PLAIN_KEYS_HOME_BY_ITS_OUTPUT,
    /** What a task saw does not join its parent's history. */
    FORGET_WHAT_TASKS_SAW;

    /** The workloads that must each expose it. */
    Set<Workload> workloads() {
        return switch (this) {
            case LEAVE_APPLIED_WRITES_BEHIND, RAISE_THE_MARK_OF_A_SPLIT_SERIES -> EnumSet.of(Workload.SPLITTING);
            case IGNORE_DEAD_SHARDS, NEVER_SUSPEND -> EnumSet.of(Workload.LONG_OUTAGE);
            case REPLACE_WITNESSES_WITH_ANY_NODE,
                    TAKE_WITNESSES_FROM_TWO_SHARDS,
                    TAKE_SILENCE_FOR_AN_ANSWER,
                    COUNT_A_PROMISE_BEFORE_IT_IS_WITNESSED,
                    KEEP_THE_BOOT_RECORD_ON_THE_DISK -> EnumSet.of(Workload.FAILING_MACHINES);
            case END_THOUGH_THE_FINAL_WRITE_WAS_REFUSED,
                    WRITE_BEFORE_LOOKING_FOR_THE_RECORD,
                    APPLY_A_FINAL_WRITE_DESPITE_AN_INTENT,
                    LET_THE_HOLDER_PROPOSE_ACCEPTANCE,
                    CHOOSE_A_PLAIN_KEYS_HOME_BY_ITS_OUTPUT -> EnumSet.of(Workload.ROUTED);
            case WRITE_WITHOUT_A_DRY_RUN -> EnumSet.of(Workload.PREDICTABLE_WRITERS);
            case FORGET_WHAT_TASKS_SAW -> EnumSet.of(Workload.FORKING);
            default -> EnumSet.of(Workload.ACCEPTED_FIRST, Workload.STARTED_EARLY, Workload.SPLITTING);
        };
    }
}
