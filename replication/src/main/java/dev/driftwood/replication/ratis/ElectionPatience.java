package dev.driftwood.replication.ratis;

import java.time.Duration;

/**
 * How long an election is given. One that is given up on wastes the syncs of every vote in it, and the next would be no
 * quicker. But nothing happens while a candidate waits for a vote that will never come.
 *
 * <p>Why this is safe: neither votes, commits nor reads rely on a timer.
 */
final class ElectionPatience {
    /** A vote is synced, and its witness then finishes one sync and makes another. The rest is for an append that was ahead of it. */
    private static final int SYNCS_IN_A_VOTE = 5;

    private static final int MOST_DOUBLINGS = 3;

    /** No election is given longer, so this also ends the calls for votes. */
    static final Duration LONGEST = Duration.ofSeconds(30);

    private ElectionPatience() {}

    /**
     * @param usual Ratis's own timeout, which is random
     * @param failed the elections that have failed since the group last had a leader. Each doubles that timeout
     * @param sync how long the syncs take that the votes must wait for, or zero if they are quick
     */
    static Duration ofCandidate(Duration usual, long failed, Duration sync) {

        return atMostTheLongest(usual.multipliedBy(1L << Math.clamp(failed, 0, MOST_DOUBLINGS))
                .plus(sync.multipliedBy(SYNCS_IN_A_VOTE)));
    }

    /** How much later than usual a replica stands itself, once it has supported a candidate whose disk may be like its own. */
    static Duration ofVoter(Duration ownSync) {
        return atMostTheLongest(ownSync.multipliedBy(SYNCS_IN_A_VOTE - 2));
    }

    private static Duration atMostTheLongest(Duration wait) {
        return wait.compareTo(LONGEST) < 0 ? wait : LONGEST;
    }
}
