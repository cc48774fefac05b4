package dev.driftwood.base.load;

import dev.driftwood.base.DecayingCount;

/**
 * How long recent calls have waited, for whatever reason. A queue delays nearly all calls, so this is the most that one can have cost
 * them. The mean is harmonic, and calls that needed a slow shard hardly move it. Times and work are in seconds. Not thread-safe.
 */
final class RecentWaits {
    /** Shorter waits are all alike. */
    private static final double SHORTEST = Congestion.SLOW_AFTER / 2;

    private final DecayingCount calls;
    private final DecayingCount quickness;
    private final DecayingCount inQueues;
    private final DecayingCount work;
    private final DecayingCount workOfThreads;

    RecentWaits(long now) {
        calls = new DecayingCount(RecentShare.MEMORY, now);
        quickness = new DecayingCount(RecentShare.MEMORY, now);
        inQueues = new DecayingCount(RecentShare.MEMORY, now);
        work = new DecayingCount(RecentShare.MEMORY, now);
        workOfThreads = new DecayingCount(RecentShare.MEMORY, now);
    }

    void add(double wait, double timeInQueues, double ofWork, long now) {
        inQueues.add(timeInQueues, now);
        calls.add(1, now);
        quickness.add(1 / Math.max(wait, SHORTEST), now);
        work.add(ofWork, now);
        workOfThreads.add(Math.min(ofWork, FlowAccount.WORK_OF_A_SMALL_CALL), now);
    }

    /** The part that no queue explains. It falls to zero while no call ends. */
    double outsideOfQueues(long now) {
        double count = calls.at(now);
        return count > 0 ? Math.max(0, count / (quickness.at(now) + 1 / SHORTEST) - inQueues.at(now) / count) : 0;
    }

    /** It grows without bound while no call ends. */
    double mostInQueues(long now) {
        return (calls.at(now) + 1) / quickness.at(now);
    }

    /** What calls compute beyond a small call's work can make them queue only for cores. */
    double shareOfWorkOnThreads(long now) {
        double all = work.at(now) + FlowAccount.WORK_OF_A_SMALL_CALL;
        return (workOfThreads.at(now) + FlowAccount.WORK_OF_A_SMALL_CALL) / all;
    }
}
