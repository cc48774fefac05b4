package dev.driftwood.base.load;

import dev.driftwood.base.DecayingCount;
import java.time.Duration;

/** What one flow has lately sent to a node, and what of that is unfinished. Work is in seconds of CPU time. Not thread-safe. */
final class FlowAccount {
    private static final Duration DEMAND_MEMORY = Duration.ofMillis(500);

    /** A function's flow stands for many objects. So a hot object yields to it unless the function sends this many times more. */
    private static final int OBJECTS_OF_A_FUNCTION = 8;

    /** Some of the flow's requests. */
    static final class Tally {
        int count;
        double work;

        void add(int requests, double each) {
            count += requests;
            work = count == 0 ? 0 : work + requests * each;
        }

        private double workWithEachAtMost(double most) {
            return Math.min(work, count * most);
        }
    }

    final AdmissionFlow flow;
    final Tally inTime = new Tally();
    final Tally overdue = new Tally();
    final Tally stuck = new Tally();
    final RecentShare slow;
    private final DecayingCount sent;

    /** About the cores that it asks for, refused or not, as flows are compared. */
    double demand;

    FlowAccount(AdmissionFlow flow, long now) {
        this.flow = flow;
        slow = new RecentShare(RecentShare.MEMORY, AdmissionController.WORK_THAT_PROVES_LITTLE, now);
        sent = new DecayingCount(DEMAND_MEMORY, now);
    }

    void noteSent(double work, long now) {
        sent.add(work, now);
        reviewDemand(now);
    }

    /** A long call is asking for as long as it runs. */
    void reviewDemand(long now) {
        double cores = Math.max(sent.at(now), inTime.work + overdue.work) * 1e9 / (double) DEMAND_MEMORY.toNanos();
        demand = flow.kind() == AdmissionFlow.Kind.HOT_OBJECT ? cores : cores / OBJECTS_OF_A_FUNCTION;
    }

    double work(double mostOfEach, double mostOfEachOverdue) {
        return inTime.workWithEachAtMost(mostOfEach) + overdue.workWithEachAtMost(mostOfEachOverdue);
    }

    boolean isMostlyOverdue() {
        return overdue.count + stuck.count > inTime.count + 1;
    }

    int unfinished() {
        return inTime.count + overdue.count + stuck.count;
    }

    boolean isForgettable(long now) {
        return unfinished() == 0 && sent.idle(now).compareTo(DEMAND_MEMORY.multipliedBy(4)) > 0;
    }
}
