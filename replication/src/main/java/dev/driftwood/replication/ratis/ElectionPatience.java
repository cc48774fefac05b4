package dev.driftwood.replication.ratis;

import java.time.Duration;
import java.util.List;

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
     * The first election waits only for the disks that a majority seems to need. A voter that seems quick may never give
     * its vote, so the next waits for the slowest, and each is twice as patient as the last.
     *
     * @param usual Ratis's own timeout, which is random
     * @param failed the elections that have failed since the group last had a leader
     * @param own how long the candidate's syncs take, or zero if they are quick
     * @param others the same for the other voters that it hears from
     * @param needed how many of them make a majority with it
     */
    static Duration ofCandidate(Duration usual, long failed, Duration own, List<Duration> others, int needed) {
        Duration sync = others.stream()
                .sorted()
                .limit(failed > 0 ? others.size() : needed)
                .reduce(own, (one, other) -> one.compareTo(other) < 0 ? other : one);
        return atMostTheLongest(usual.multipliedBy(1L << Math.clamp(failed, 0, MOST_DOUBLINGS)).plus(sync.multipliedBy(SYNCS_IN_A_VOTE)));
    }

    /** How much later than usual a replica stands itself, once it has supported a candidate whose disk may be like its own. */
    static Duration ofVoter(Duration ownSync) {
        return atMostTheLongest(ownSync.multipliedBy(SYNCS_IN_A_VOTE - 2));
    }

    private static Duration atMostTheLongest(Duration wait) {
        return wait.compareTo(LONGEST) < 0 ? wait : LONGEST;
    }
}
