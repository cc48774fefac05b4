package dev.driftwood.lab.chaos.workload;

/** Which errands the clients run. Something new gets a traffic of its own, so that a seed goes on meaning the same run. */
public enum Traffic {
    /** Clients on their own, many of whom resend. That keeps gateways from starting functions before acceptance. */
    MIXED,
    /** Clients that wait and seldom resend, and throngs that do the same thing at the same moment. */
    THRONGS,
    /** Half are mixed. The others wait for a function that reads one key: the one at which a fault was last aimed. */
    HOT_KEY,
    /** Most are mixed. The others move large files, whole, in parts and in ranges, or revoke a key. */
    TRANSFERS,
    /** Everybody wants the same two keys through every node, while they are overwritten. */
    VIRAL,
    /** Half are throngs. The others make a blind write, under an id that is routed to it. */
    ROUTED,
    /** Mixed and routed, by clients that back off. Some read with a tenant's key, and a few deploy or revoke. For long faults. */
    OUTAGE,
    /** Transfers and routed calls, all under a trigger. A few clients make another trigger, and write under it at once. */
    TRIGGERS,
    /** Most are mixed. A few start a job over objects of their own, whose notices go to a receiver that often refuses them. */
    JOBS,
    /** Most are mixed. The others race for a lock, to end one multipart upload, or to write to a bucket as it is deleted. */
    RACES,
    /** Half are mixed. The others transfer between accounts while an onlooker reads those, or sum the accounts under a lock. */
    ACCOUNTS,
    /** Most are mixed. A few start a workflow that sleeps and has children, and some of those cancel it. */
    WORKFLOWS
}
