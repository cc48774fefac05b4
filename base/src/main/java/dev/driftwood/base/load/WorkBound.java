package dev.driftwood.base.load;

import static dev.driftwood.base.load.Congestion.HORIZON_OF_A_BURST;
import static dev.driftwood.base.load.Congestion.HORIZON_OF_A_FLOOD;
import static dev.driftwood.base.load.FlowAccount.WORK_OF_A_SMALL_CALL;

import dev.driftwood.base.load.AdmissionFlow.Kind;

/**
 * How the bound on a node's unfinished work is shared among flows. Times and work are in seconds. Not thread-safe.
 *
 * <p>If the node could serve all smaller flows in full, they are <em>bystanders</em>: they keep a burst's horizon, and the work of flows
 * that send far more does not count against them. Other callers share the bound. Each counts against another for no more than its
 * {@linkplain FlowAccount#shareBeside fair share}, so the one that is furthest beyond that is refused first.
 */
final class WorkBound {
    /** For work that comes all at once, and must leave callers about half of the cores. */
    private static final double HORIZON_BESIDE_CALLERS = 0.15;

    /** In seconds. A longer wait for a core shrinks the bound of the flows that send most, long before the pace has followed. */
    private static final double WAIT_IN_A_FLOOD = 0.13;

    /** A long call takes one core, however long it is. With this share of the horizon each, there are enough to keep the cores busy. */
    private static final double MOST_OF_THE_HORIZON = 0.7;

    /** Requests come at random, so they may exceed the bound by so many standard deviations, and by a quarter of that in a flood. */
    private static final double DEVIATIONS = 2;

    static final int FAR_MORE = 2;

    /** With the flows that a hot object passes. */
    private static final double MOST_OVER_THE_BOUND = 1.4;

    private final int cores;
    private final UnfinishedWork unfinished;
    private final NodePace pace;
    private final Congestion congestion;
    private double greatestDemand;
    private double coresOfSmallerFlows;

    WorkBound(int cores, UnfinishedWork unfinished, NodePace pace, Congestion congestion) {
        this.cores = cores;
        this.unfinished = unfinished;
        this.pace = pace;
        this.congestion = congestion;
    }

    void review(long now) {
        greatestDemand = unfinished.greatestDemandOfCallers();
        coresOfSmallerFlows = unfinished.coresAskedBelow(greatestDemand / FAR_MORE, now);
    }

    /**
     * @param unseenWork what counts against the request beside that which is unfinished
     * @param leastFlood 1 to judge it as in a flood, and else 0
     */
    boolean hasRoom(FlowAccount own, double work, double unseenWork, double leastFlood, long now) {
        Kind kind = own.flow.kind();
        double usable = pace.usableCores();
        double demand = own.demand;
        boolean sendsMost = own.flow.isOfCallers() && FAR_MORE * demand >= greatestDemand;
        boolean isBystander = own.flow.isOfCallers() && !sendsMost && doSmallerFlowsFit(work, now);
        double ofNode = congestion.floodOf(work, now);
        // A surge on one object is known for a flood before any of it has been refused.
        double surge = kind == Kind.HOT_OBJECT && congestion.isOverloaded(pace.at(now), now)
                ? (own.coresAsked(now) - DEVIATIONS * Math.sqrt(usable * work)) / usable
                : 0;
        double flood = Math.clamp(Math.max(surge, isBystander ? 0 : Math.max(leastFlood, ofNode)), 0, 1);
        double horizon = switch (kind) {
            case RETRY -> HORIZON_BESIDE_CALLERS;
            case BACKGROUND -> hasCallers() ? HORIZON_BESIDE_CALLERS : HORIZON_OF_A_FLOOD;
            default -> congestion.horizonAt(flood, now);
        };
        double bound = horizon * pace.at(now);
        double most = MOST_OF_THE_HORIZON * horizon;
        double ownWork = own.workInPlaces(most) + own.workInAQueueOfItsOwn(WORK_OF_A_SMALL_CALL, now);
        if (kind == Kind.ACCEPTED || kind == Kind.RETRY) {
            return ownWork < Math.max(bound, horizon * cores);
        }
        if (kind == Kind.HOT_OBJECT && own.exceedsItsShareOf(horizon * cores, now)) {
            // Its holders are full, which no pace of this node shows.
            return false;
        }
        double counted = ownWork + unseenWork;
        double all = counted;
        for (FlowAccount other : unfinished.flows()) {
            if (other != own && other.flow.kind() != Kind.BACKGROUND) {
                double ofOther = other.workInPlaces(most);
                all += ofOther;
                if (own.flow.isOfCallers() && other.flow.isOfCallers() && !isBystander) {
                    counted += Math.min(ofOther, other.shareBeside(own, ownWork, most));
                } else if (other.demand <= FAR_MORE * demand) {
                    counted += ofOther;
                }
            }
        }
        if (kind == Kind.BACKGROUND) {
            return all < bound || ownWork == 0;
        }
        double weight = Math.min(work, most);
        double mostOfAll = isBystander
                ? horizon * Math.max(cores, pace.at(now))
                : Math.min(HORIZON_OF_A_BURST * pace.at(now), MOST_OVER_THE_BOUND * bound);
        if (kind == Kind.HOT_OBJECT && all > mostOfAll + DEVIATIONS * weight) {
            // A flood makes dozens of objects hot, and each that sends less would fill the bound once more.
            return false;
        }
        if (sendsMost) {
            double harmlessWait = work + HORIZON_OF_A_BURST - flood * (HORIZON_OF_A_BURST - WAIT_IN_A_FLOOD);
            bound *= Math.min(1, harmlessWait / congestion.waitForCore());
        }
        // A small share is left for the flow that sends most, unless that is a hot object, of which there may be
        // hundreds.
        return counted < withRoomForChance(bound, weight, flood)
                || (kind != Kind.HOT_OBJECT
                        && ownWork + weight < bound / (2 * unfinished.flows().size()));
    }

    /** While a surge is shut out, the pace is only the bystanders' own, and does not show whether they fit. */
    private boolean doSmallerFlowsFit(double work, long now) {
        double room = Math.max(pace.at(now), pace.usableCores());
        return coresOfSmallerFlows < withRoomForChance(room, work, 0);
    }

    private static double withRoomForChance(double bound, double weight, double flood) {
        return bound + DEVIATIONS * (1 - 0.75 * flood) * Math.sqrt(bound * weight);
    }

    private boolean hasCallers() {
        return unfinished.flows().stream().anyMatch(account -> account.flow.isOfCallers());
    }
}
