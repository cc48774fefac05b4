package dev.driftwood.base.load;

import dev.driftwood.base.DecayingCount;
import java.time.Duration;

/** What one flow has lately sent to a node, and what of that is unfinished. Work is in seconds of CPU time. Not thread-safe. */
final class FlowAccount {
    /** What a call weighs once it no longer needs a core. */
    static final double WORK_OF_A_SMALL_CALL = 0.02;

    private static final Duration DEMAND_MEMORY = Duration.ofMillis(500);

    /** A function's flow stands for many objects. So a hot object yields to it unless the function sends this many times more. */
    private static final int OBJECTS_OF_A_FUNCTION = 8;

    private static final int HOLDERS = 3;
    private static final double EARNED_BY_A_QUICK_CALL = 2;
    private static final double QUICK_FOR_EACH_SLOW = 10;
    private static final double SHARE_AFTER_THE_END = 0.75;

    /** In seconds of work. Added to the endings among which slow ones are counted. */
    private static final double WORK_THAT_PROVES_LITTLE = 0.005;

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

    /** Those that are late by no more than queues explain. */
    final Tally overdue = new Tally();

    /** Those that are later still. */
    final Tally waiting = new Tally();

    final Tally stuck = new Tally();

    /** Those that are known to wait for a slow shard or another service. */
    final Tally elsewhere = new Tally();

    private final RecentShare slow;
    private final DecayingCount sent;
    private final DecayingCount endedQuickly;
    private final DecayingCount endedSlowly;

    /** How many nodes like this one send it to the same three holders. */
    double gateways = 1;

    /** About the cores that it asks for, as flows are compared. */
    double demand;

    private double workOfACall;

    FlowAccount(AdmissionFlow flow, long now) {
        this.flow = flow;
        slow = new RecentShare(RecentShare.MEMORY, WORK_THAT_PROVES_LITTLE, now);
        endedQuickly = new DecayingCount(DEMAND_MEMORY, now);
        endedSlowly = new DecayingCount(DEMAND_MEMORY, now);
        sent = new DecayingCount(DEMAND_MEMORY, now);
    }

    void noteSent(double work, long now) {
        sent.add(work, now);
        workOfACall = work;
        reviewDemand(now);
    }

    /** Refused or not. */
    double coresAsked(long now) {
        return sent.at(now) / Congestion.secondsOf(DEMAND_MEMORY);
    }

    /** A long call is asking for as long as it runs. */
    void reviewDemand(long now) {
        double cores = Math.max(sent.at(now), inTime.work + overdue.work) / Congestion.secondsOf(DEMAND_MEMORY);
        demand = cores / objects();
    }

    double workInPlaces(double mostOfEach) {
        return inTime.workWithEachAtMost(mostOfEach) + overdue.workWithEachAtMost(mostOfEach);
    }

    /** The work that is due to this flow if a rival, which has so much, were given one call more. */
    double shareBeside(FlowAccount rival, double ofRival, double mostOfEach) {
        double callOfRival = Math.min(rival.workOfACall, mostOfEach);
        double byCost = rival.dearness(mostOfEach) / dearness(mostOfEach);
        return objects() / rival.objects() * (ofRival * byCost + callOfRival);
    }

    private double objects() {
        return flow.kind() == AdmissionFlow.Kind.HOT_OBJECT ? 1 : OBJECTS_OF_A_FUNCTION;
    }

    /** Beyond two small calls' work, flows get equally many calls, and not equal work, so that more clients are served. */
    private double dearness(double mostOfEach) {
        return Math.max(2 * WORK_OF_A_SMALL_CALL, Math.min(workOfACall, mostOfEach));
    }

    /** If nearly all its calls are slow, they may queue for something other than cores. That counts against this flow alone. */
    double workInAQueueOfItsOwn(double mostOfEach, long now) {
        return slow.at(now) > Congestion.SLOW_SHARE_OF_A_QUEUE ? waiting.workWithEachAtMost(mostOfEach) : 0;
    }

    void noteEnded(boolean isSlow, double work, long now) {
        slow.add(isSlow, work, now);
        (isSlow ? endedSlowly : endedQuickly).add(work, now);
    }

    /**
     * All its gateways share what a hot object's holders can take, and a share grows while calls end quickly. It can be less than one
     * call, so a slow call goes on counting for a moment after its end.
     */
    boolean exceedsItsShareOf(double workOfAHolder, long now) {
        double quickly = endedQuickly.at(now);
        double slowly = endedSlowly.at(now);
        double earned = quickly > QUICK_FOR_EACH_SLOW * slowly ? EARNED_BY_A_QUICK_CALL * quickly : 0;
        double counted = inTime.work + overdue.work + waiting.work + stuck.work + SHARE_AFTER_THE_END * slowly;
        return gateways > HOLDERS && counted > workOfAHolder * HOLDERS / gateways + earned;
    }

    int unfinished() {
        return inTime.count + overdue.count + waiting.count + stuck.count + elsewhere.count;
    }

    boolean isForgettable(long now) {
        return unfinished() == 0 && sent.idle(now).compareTo(DEMAND_MEMORY.multipliedBy(4)) > 0;
    }
}
