package dev.driftwood.replication.liveness;

/**
 * One node's state, and what it should be asked to do in that state. Each answer is a hint that can be wrong both ways, so when
 * nobody else will do, ask the node anyway.
 *
 * @param isSuspect it has fallen silent, or has been declared lost
 * @param isSwamped it has missed a heartbeat, is far behind its peers, or its link flaps. A starved node is swamped too
 * @param isStarved it gets so little CPU that it does only consensus
 * @param hasSlowDisk its syncs are slow, so its replicas are behind
 * @param isSlow it takes much longer than its peers to confirm a write, for whatever cause
 */
public record NodeHealth(boolean isSuspect, boolean isSwamped, boolean isStarved, boolean hasSlowDisk, boolean isSlow) {
    /** Whether a majority should count on it. */
    public boolean mayVote() {
        return !isSuspect && !isStarved;
    }

    /** Whether a commit that needs its sync would still be quick. */
    public boolean maySync() {
        return !isSuspect && !hasSlowDisk;
    }

    /** Whether it should be sent functions to run, and be asked for bytes. */
    public boolean mayTakeWork() {
        return !isSuspect && !isSwamped;
    }

    /** A look-up also waits for the replica to catch up. */
    public boolean mayAnswerLookUps() {
        return mayTakeWork() && maySync() && !isSlow;
    }
}
