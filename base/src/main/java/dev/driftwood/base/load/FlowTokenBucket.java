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
 */
final class FlowTokenBucket {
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

    private record Waiter(long since, double cost, CompletableFuture<Boolean> verdict) {}

    private final AdmissionFlow flow;
    private final double dearCost;
    private final QueueDelayForecast delay;
    private final QueueDelayForecast ofAllFunctions;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private double waitingCost;
    private double credit = (double) BURST.toNanos();

    /** The bucket holds one more such request, so that a few dear ones that come together are no overload. */
    private double lastCost;

    private double share;
    private boolean isCompeting;
    private long now;
    private long sheddingUntil;

    /** @param ofAllFunctions shared by this node's flows. One that has observed nothing lately goes by it */
    FlowTokenBucket(AdmissionFlow flow, QueueDelayForecast ofAllFunctions, int cores, long now) {
        this.flow = flow;
        dearCost = (double) DEAR_CALL.toNanos() / cores;
        this.ofAllFunctions = ofAllFunctions;
        this.now = now;
        delay = new QueueDelayForecast(now);
        sheddingUntil = now;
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
    void advance(long time, double schedulingNanos, int sheddingFlows) {
        delay.advance(time, isShedding());
        ofAllFunctions.advance(time, sheddingFlows > 0);
        isCompeting = isShedding() && sheddingFlows > 1;
        double queueingNanos = delay.nanos(delayOfOthers(), flow.runsFunctions() ? ofAllFunctions.unobservedCost() : 0);
        share = flow.priority().weight * FlowRateController.of(queueingNanos, schedulingNanos, sheddingFlows);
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
