package dev.driftwood.invocation.simulation;

/** What a run is aimed at. Something new gets a workload of its own, so that each seed goes on meaning the same run. */
enum Workload {
    /** Every send is accepted before it starts, and keys are dealt to fixed shards by their names. */
    ACCEPTED_FIRST,
    /** Half of the sends start first, and shards are ranges of hashes. */
    STARTED_EARLY,
    /** The same, while shards split. Writes are refused at times. */
    SPLITTING,
    /**
     * The same with ids that are routed to a key which functions write blindly. Writes are refused at times, a resend may
     * have other arguments, and the ids are used again once they have expired.
     */
    ROUTED,
    /** Half of the sends start first, and functions fork. */
    FORKING,
    /** Shards split, and most functions work under one of two locks. */
    LOCKING,
    /** A steady load, and shards that lose their majority for much longer than the promised 30 seconds. */
    LONG_OUTAGE,
    /** A home loses its majority several times in a row. */
    REPEATED_OUTAGES,
    /** Machines and racks fail, and the real witness logic decides which replicas may vote. */
    FAILING_MACHINES,

    /** The real submitter takes every send. Sends age, and attempts report by the real rule. */
    HELD_BACK
}
