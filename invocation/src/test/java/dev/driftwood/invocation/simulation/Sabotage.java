package dev.driftwood.invocation.simulation;

import java.util.EnumSet;
import java.util.Set;

/** Ways to break the protocol on purpose, to show that the simulator notices. */
enum Sabotage {
    NONE,
    FORGET_APPLIED_WRITES,
    GRANT_EVERY_PLAN,
    /** A coordinator is told that its transaction is committed, though a rival has aborted it. */
    GRANT_EVERY_DECISION,
    /** So a reader can see a marker before its data. */
    LET_READERS_IGNORE_ROWS,
    LET_PLAIN_PUTS_IGNORE_ROWS,
    FORGET_APPLIED_ROUNDS,
    /** A reader does not look again when it hears that the transaction of a row is over. */
    KEEP_WHAT_WAS_SEEN_BESIDE_A_FINISHED_ROUND,
    /** So two holders of one lock can both commit. */
    CHECK_ONLY_WRITTEN_KEYS,
    CHECK_READS_WITHOUT_A_ROW,
    LEAVE_ROWS_BEHIND,
    SETTLE_WITHOUT_BARRING,
    ANSWER_FROM_AN_OLD_VERSION,
    NEVER_RECOVER,
    LEAVE_APPLIED_WRITES_BEHIND,
    RAISE_THE_MARK_OF_A_SPLIT_SERIES,
    /** No circuit breaker ever opens, so work for a dead shard is accepted, and is tried again and again. */
    IGNORE_DEAD_SHARDS,
    /** Witnesses are chosen as if any three nodes shared a shard, so that one rack can hold too many of them. */
    REPLACE_WITNESSES_WITH_ANY_NODE,
    /** The witnesses are the voters of only two shards, so that a cut into halves can take too many of them. */
    TAKE_WITNESSES_FROM_TWO_SHARDS,
    /** A disk is cleared because nobody accuses it. */
    TAKE_SILENCE_FOR_AN_ANSWER,
    COUNT_A_PROMISE_BEFORE_IT_IS_WITNESSED,
    /** What a machine remembers of its disk goes back in time with the disk. */
    KEEP_THE_BOOT_RECORD_ON_THE_DISK,
    END_THOUGH_THE_CHANGES_WERE_REFUSED,
    WRITE_BEFORE_LOOKING_FOR_THE_RECORD,
    END_DESPITE_A_DIRECT_ROUND,
    LET_THE_HOLDER_PROPOSE_ACCEPTANCE,
    CHOOSE_A_PLAIN_KEYS_HOME_BY_ITS_OUTPUT,
    /** What a task saw is not checked when its parent commits. */
    FORGET_WHAT_TASKS_SAW;

    /** Where the search begins. Runs of machines are slow, and only one in hundreds exposes these. */
    long firstSeed() {
        return switch (this) {
            case COUNT_A_PROMISE_BEFORE_IT_IS_WITNESSED -> 1311;
            case REPLACE_WITNESSES_WITH_ANY_NODE -> 88;
            default -> 0;
        };
    }

    /** The workloads that must each expose it. */
    Set<Workload> workloads() {
        return switch (this) {
            case LEAVE_APPLIED_WRITES_BEHIND, LEAVE_ROWS_BEHIND, RAISE_THE_MARK_OF_A_SPLIT_SERIES ->
                EnumSet.of(Workload.SPLITTING);
            case IGNORE_DEAD_SHARDS -> EnumSet.of(Workload.LONG_OUTAGE);
            case REPLACE_WITNESSES_WITH_ANY_NODE,
                    TAKE_WITNESSES_FROM_TWO_SHARDS,
                    TAKE_SILENCE_FOR_AN_ANSWER,
                    COUNT_A_PROMISE_BEFORE_IT_IS_WITNESSED,
                    KEEP_THE_BOOT_RECORD_ON_THE_DISK -> EnumSet.of(Workload.FAILING_MACHINES);
            case END_THOUGH_THE_CHANGES_WERE_REFUSED,
                    WRITE_BEFORE_LOOKING_FOR_THE_RECORD,
                    END_DESPITE_A_DIRECT_ROUND,
                    LET_THE_HOLDER_PROPOSE_ACCEPTANCE,
                    CHOOSE_A_PLAIN_KEYS_HOME_BY_ITS_OUTPUT -> EnumSet.of(Workload.ROUTED);
            case CHECK_ONLY_WRITTEN_KEYS, CHECK_READS_WITHOUT_A_ROW -> EnumSet.of(Workload.LOCKING);
            case FORGET_WHAT_TASKS_SAW -> EnumSet.of(Workload.FORKING);
            default -> EnumSet.of(Workload.ACCEPTED_FIRST, Workload.STARTED_EARLY, Workload.SPLITTING);
        };
    }
}
