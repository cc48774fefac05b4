package dev.driftwood.base.load;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * One flow's token bucket of CPU time, which fills at the flow's {@link FlowRateController}, and the requests that wait for it.
 * Costs are in nanoseconds for each of the node's cores. Not thread-safe.
 *
 * <p>A burst may wait, since it drains by itself. A queue that overflows or stands means overload, as in CoDel. The flow
 * then <em>sheds</em>: it refuses whoever would not get in soon, so refusals are prompt and whatever is admitted is also on time.
 *
 * <p>A bucket needs to know what a call costs, and a cold or crowded node can be tens of times slower than that. So the flow's
 * {@link FlowBacklog} is bounded too. Calls also pile up at a dead shard or a stalled disk, where they harm nobody, so that bound
 * is lifted as the {@link NodeCongestion} falls.
 */
final class FlowLimiter {
    static final Duration LONGEST_WAIT = Duration.ofSeconds(1);

    private static final Duration STANDING_WAIT = Duration.ofMillis(600);
    private static final Duration WAIT_WHILE_SHEDDING = Duration.ofMillis(100);
    private static final Duration BURST = Duration.ofMillis(50);

    /** Others' delay counts up to this multiple of the target, or a few very long functions would shut out all the rest. */
    private static final double MOST_DELAY_OF_OTHERS = 1.5;

    /**
     * While several flows shed, each pays more for a call that costs more than this, by as much again as it is dearer. Refusing one such
     * call lets several others be served.
     */
    private static final Duration DEAR_CALL = Duration.ofMillis(40);

    private static final int MOST_SURCHARGE = 4;

    /** A flow's demand is what it has asked for in about this time, refused or not. */
    private static final Duration DEMAND_MEMORY = Duration.ofMillis(500);

    /**
     * A flow that asks for less than its share, beside one that is held back, bears this many times the delay. The other flow has
     * caused that delay, and is the one to end it.
     */
    private static final int BYSTANDERS_TOLERANCE = 3;

    /** A flow may have as much unfinished as it gets through in this time, plus twice a call's CPU time. */
    private static final Duration DRAIN_TIME = Duration.ofSeconds(2);

    /** It may have this many more, so that it can begin. */
    private static final int LEAST_BACKLOG = 4;

    /** A flow that is held back with such a demand is a flood. Delays show too late to steer it by rate alone, so its backlog is kept short. */
    private static final double DEMAND_OF_A_FLOOD = 0.5;

    /** The flows of one node that want more than they get, and the greatest demand among them. */
    record Rivals(int limited, int shedding, double greatestDemand) {
        static final Rivals NONE = new Rivals(0, 0, 0);

        /** Prices may be far too low, so a share is also measured against the greatest demand. */
        boolean leaveRoomFor(double demand) {
            return demand < Math.min(greatestDemand, 1) / (limited + 1);
        }
    }

    private record Waiter(long since, double cost, CompletableFuture<Boolean> verdict) {}

    private final AdmissionFlow flow;
    private final double dearCost;
    private final QueueDelayForecast delay;
    private final FlowBacklog backlog;
    private final QueueDelayForecast ofAllFunctions;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private double waitingCost;
    private double credit = (double) BURST.toNanos();

    /** The bucket holds one more such request, so that a few dear ones that come together are no overload. */
    private double lastCost;

    private double share;
    private double demand;
    private boolean isCompeting;
    private long now;
    private long sheddingUntil;
    private long boundedUntil;

    /** @param ofAllFunctions shared by this node's flows. One that has observed nothing lately goes by it */
    FlowLimiter(AdmissionFlow flow, QueueDelayForecast ofAllFunctions, int cores, long now) {
        this.flow = flow;
        dearCost = (double) DEAR_CALL.toNanos() / cores;
        this.ofAllFunctions = ofAllFunctions;
        this.now = now;
        delay = new QueueDelayForecast(now);
        backlog = new FlowBacklog(now);
        sheddingUntil = now;
        boundedUntil = now;
    }

    void queued(Duration forHowLong, boolean isShort, double cost) {
        delay.queued(forHowLong, isShort, cost);
        if (flow.runsFunctions()) {
            ofAllFunctions.queued(forHowLong, isShort, cost);
        }
    }

    void arrived(Duration waitForAShortTurnHere) {
        delay.arrived(waitForAShortTurnHere);
    }

    void committed(Duration latency) {
        delay.committed(latency);
    }

    /** Fills the bucket, admits those whom it covers, and refuses those who have waited too long. */
    void advance(long time, double schedulingNanos, Rivals rivals) {
        int sheddingFlows = rivals.shedding();
        demand *= Math.exp((double) (now - time) / (double) DEMAND_MEMORY.toNanos());
        backlog.advance(time);
        delay.advance(time, isShedding());
        ofAllFunctions.advance(time, sheddingFlows > 0);
        isCompeting = isShedding() && sheddingFlows > 1;
        double queueingNanos = delay.nanos(delayOfOthers(), flow.runsFunctions() ? ofAllFunctions.unobservedCost() : 0);
        int tolerance = flow.priority() == Priority.NEW && rivals.leaveRoomFor(demand) ? BYSTANDERS_TOLERANCE : 1;
        share = flow.priority().weight
                * FlowRateController.of(queueingNanos / tolerance, schedulingNanos / tolerance, sheddingFlows);
        // Retries are asked for in batches, a few times a second, so their bucket must hold more too.
        double capacity = Math.max(1, flow.priority().weight) * (double) BURST.toNanos() + lastCost;
        credit = Math.min(capacity, credit + share * (double) (time - now));
        now = time;
        // One request alone may only be waiting out the debt of a single dear one.
        if (waiters.size() > 1 && hasWaited(STANDING_WAIT)) {
            startShedding();
        }
        while (!waiters.isEmpty() && tryTake(waiters.element().cost())) {
            answerOldest(true);
        }
        refuseWhoHaveWaited(LONGEST_WAIT);
    }

    FlowBacklog backlog() {
        return backlog;
    }

    /** Counts a request, whatever becomes of it. */
    void asked(double cost) {
        demand += cost / (double) DEMAND_MEMORY.toNanos();
    }

    /** A burst drains by itself, so the bound applies only to a flood, on a cold node, and from when a call is overdue until none is refused. */
    boolean tryAddToBacklog(Object call, Duration cpu, NodeCongestion congestion) {
        boolean isFlood = isLimited() && demand > DEMAND_OF_A_FLOOD;
        Duration drainTime = (isFlood || congestion.isStarting() ? FlowRateController.QUEUEING_TARGET : DRAIN_TIME)
                .plus(cpu.multipliedBy(2));
        boolean isBounded =
                isFlood || congestion.isCold() || backlog.hasOneOlderThan(drainTime) || now - boundedUntil < 0;
        double bound = congestion.isOverwhelmed() ? 1 : LEAST_BACKLOG + backlog.endingsIn(drainTime);
        if (isBounded && backlog.size() * congestion.level() >= bound) {
            boundedUntil = now + DRAIN_TIME.toNanos();
            if (isFlood) {
                startShedding();
            }
            return false;
        }
        backlog.add(call);
        return true;
    }

    /** The verdict comes now, or from a later {@link #advance}. */
    CompletableFuture<Boolean> join(double cost) {
        if (tryAdmit(cost)) {
            return CompletableFuture.completedFuture(true);
        }
        if (flow.runsFunctions() && waitingCost - credit > queueLimit()) {
            startShedding();
            // Requests keep coming, so this is no burst, and fresh ones can take the places of those that would be
            // late.
            refuseWhoHaveWaited(STANDING_WAIT);
            return CompletableFuture.completedFuture(false);
        }
        var waiter = new Waiter(now, cost, new CompletableFuture<>());
        waiters.add(waiter);
        waitingCost += cost;
        return waiter.verdict();
    }

    boolean tryAdmit(double cost) {
        return waiters.isEmpty() && tryTake(cost);
    }

    /** What it has lately asked for, as a share of this node's cores. */
    double demand() {
        return demand;
    }

    /** Whether it wants more than its share. */
    boolean isLimited() {
        return !waiters.isEmpty() || isShedding();
    }

    /** Retries and background work may be of any function, so they go by this alone. */
    private double delayOfOthers() {
        double nanos = flow.runsFunctions() ? ofAllFunctions.nanosForALongTurn() : 0;
        double most = MOST_DELAY_OF_OTHERS * (double) FlowRateController.QUEUEING_TARGET.toNanos();
        return flow.priority() == Priority.NEW ? Math.min(nanos, most) : nanos;
    }

    /** Until it sheds, a flow's low share may be only a pause, so its queue is sized for a share of at least 1. */
    private double queueLimit() {
        return isShedding()
                ? share * (double) WAIT_WHILE_SHEDDING.toNanos()
                : Math.max(share, 1) * (double) LONGEST_WAIT.toNanos();
    }

    /** A request that costs more than the bucket holds runs into debt, which its flow then pays off. */
    private boolean tryTake(double cost) {
        if (credit <= 0) {
            return false;
        }
        credit -= isCompeting ? cost * Math.clamp(cost / dearCost, 1, MOST_SURCHARGE) : cost;
        lastCost = cost;
        delay.admitted(cost);
        if (flow.runsFunctions()) {
            ofAllFunctions.admitted(cost);
        }
        return true;
    }

    private boolean hasWaited(Duration time) {
        return !waiters.isEmpty() && now - waiters.element().since() >= time.toNanos();
    }

    private void refuseWhoHaveWaited(Duration time) {
        while (hasWaited(time)) {
            answerOldest(false);
        }
    }

    private void answerOldest(boolean isAdmitted) {
        Waiter oldest = waiters.remove();
        waitingCost = waiters.isEmpty() ? 0 : waitingCost - oldest.cost();
        oldest.verdict().complete(isAdmitted);
    }

    boolean isShedding() {
        return now - sheddingUntil < 0;
    }

    private void startShedding() {
        sheddingUntil = now + LONGEST_WAIT.toNanos();
    }
}
