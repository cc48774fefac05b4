package dev.driftwood.base.load;

import dev.driftwood.base.load.AdmissionFlow.Kind;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The one way into a node for clients' work. It answers at once, and holds nothing back. Thread-safe.
 *
 * <p><b>The rule.</b> A request is refused if the node's unfinished work is more than ends within a <em>horizon</em>, at the
 * {@link NodePace} of late. By Little's law, what is admitted then takes about that long, whichever resource is short. Requests are
 * weighed by CPU time, but only against each other: a weight that is wrong is as wrong in the pace, and cancels out.
 *
 * <p><b>What counts against a request.</b> Not the work of flows that send far more than its own, so those are refused first. Nor
 * overdue requests, unless there are signs of a queue, since they may only be waiting for a dead shard or a stalled disk.
 */
public final class AdmissionController {
    /** About what the platform spends on a look-up, on all nodes. */
    public static final Duration LOOK_UP_COST = Duration.ofNanos(500_000);

    /** The same for a commit. */
    public static final Duration COMMIT_COST = Duration.ofMillis(2);

    /** In seconds. A burst may take most of the second that a call has. */
    private static final double HORIZON_OF_A_BURST = 0.7;

    /** A lasting queue gains nothing by its length, and its slowest calls take twice the mean. */
    private static final double HORIZON_OF_A_FLOOD = 0.35;

    private static final double HORIZON_OF_BACKGROUND_BESIDE_CALLERS = 0.15;

    /** A burst becomes a flood by degrees, as the share of refusals rises to this. */
    private static final double REFUSED_IN_A_FLOOD = 0.25;

    /** A long call takes one core, however long it is. With this share of the horizon each, there are enough to keep the cores busy. */
    private static final double MOST_OF_THE_HORIZON = 0.7;

    /** Requests come at random, so they may exceed the bound by so many standard deviations, and by a quarter of that in a flood. */
    private static final double DEVIATIONS = 2;

    private static final int FAR_MORE = 2;

    /** In seconds. A call that waits longer is slow. */
    private static final double SLOW_AFTER = 0.15;

    /** A dead shard or a slow disk delays some calls. Only a queue delays nearly all. */
    private static final double SLOW_SHARE_OF_A_QUEUE = 0.75;

    /** Messages wait this long for a thread only on a node that is cold or crowded, where perhaps no call ends at all. */
    private static final Duration LAG_OF_A_QUEUE = Duration.ofMillis(10);

    private static final double OVERDUE_SHARE_WHEN_BEHIND = 0.1;
    private static final Duration REVIEW_INTERVAL = Duration.ofMillis(50);

    /** Every call has ended by then. */
    private static final Duration FORGOTTEN_AFTER = Duration.ofSeconds(30);

    private final int cores;
    private final Supplier<Duration> schedulingDelay;
    private final LongSupplier nanoTime;
    private final NodePace pace;
    private final UnfinishedWork unfinished = new UnfinishedWork();
    private final RecentShare slow;
    private final RecentShare refused;
    private long reviewedAt;
    private boolean isLagging;
    private boolean areCallsSlow;
    private volatile boolean areCoresBehind;

    /** @param schedulingDelay how long messages wait for a thread, here or at the peers that this node calls */
    public AdmissionController(int cores, Supplier<Duration> schedulingDelay, LongSupplier nanoTime) {
        this.cores = cores;
        this.schedulingDelay = schedulingDelay;
        this.nanoTime = nanoTime;
        reviewedAt = nanoTime.getAsLong();
        pace = new NodePace(cores, reviewedAt);
        slow = new RecentShare(reviewedAt);
        refused = new RecentShare(reviewedAt);
    }

    /**
     * Whether the request may go ahead. If so it is unfinished until it is {@linkplain #release released}.
     *
     * @param cpu about what it will cost the cluster
     */
    public synchronized boolean admit(AdmissionFlow flow, Duration cpu, Object request) {
        long now = review();
        FlowAccount account = unfinished.accountOf(flow, now);
        account.noteSent(secondsOf(cpu), now);
        boolean fits = fits(account, secondsOf(cpu), now);
        if (flow.isOfCallers()) {
            refused.add(!fits, secondsOf(cpu), now);
        }
        if (fits) {
            add(account, cpu, request, FORGOTTEN_AFTER, now);
        }
        return fits;
    }

    /** Like {@link #admit}, for work whose ending this node will not hear of. It counts as unfinished for so long. */
    public synchronized boolean admitFor(AdmissionFlow flow, Duration cpu, Duration time) {
        long now = review();
        FlowAccount account = unfinished.accountOf(flow, now);
        boolean fits = fits(account, secondsOf(cpu), now);
        if (fits) {
            add(account, cpu, new Object(), time, now);
        }
        return fits;
    }

    /** Counts a request that must not be refused, until it is {@linkplain #release released}. */
    public synchronized void count(AdmissionFlow flow, Duration cpu, Object request) {
        long now = review();
        add(unfinished.accountOf(flow, now), cpu, request, FORGOTTEN_AFTER, now);
    }

    /**
     * It may be repeated.
     *
     * @param hasEnded false if it says nothing of the pace, such as a call that was refused later on, or that joined another
     */
    public synchronized void release(Object request, boolean hasEnded) {
        long now = review();
        unfinished.remove(request).filter(_ -> hasEnded).ifPresent(ended -> {
            boolean isSlow = ended.waitBy(now) > SLOW_AFTER;
            pace.noteEnded(ended.work, now);
            ended.account.slow.add(isSlow, ended.work, now);
            if (ended.account.flow.isOfCallers()) {
                slow.add(isSlow, ended.work, now);
            }
        });
    }

    /** Notes how long a function would now wait for one of this node's cores. */
    public void noteWaitForCore(Duration wait) {
        areCoresBehind = secondsOf(wait) > SLOW_AFTER;
    }

    public synchronized int unfinishedOf(AdmissionFlow flow) {
        return unfinished.accountOf(flow, review()).unfinished();
    }

    /** For a node that has just started, whose code is not compiled yet. It takes a few calls, and more as those end in time. */
    public synchronized void beginSlowStart() {
        var _ = review();
        pace.loseTrust(Double.POSITIVE_INFINITY);
    }

    public Duration schedulingDelay() {
        return schedulingDelay.get();
    }

    private boolean fits(FlowAccount own, double work, long now) {
        Kind kind = own.flow.kind();
        double demand = own.demand(now);
        // A surge on one object is known for a flood before any of it has been refused.
        double surge = kind == Kind.HOT_OBJECT ? demand / cores : 0;
        double flood = Math.min(1, Math.max(refused.at(now) / REFUSED_IN_A_FLOOD, surge));
        double horizon = kind != Kind.BACKGROUND
                ? horizonAt(flood)
                : hasCallers() ? HORIZON_OF_BACKGROUND_BESIDE_CALLERS : HORIZON_OF_A_FLOOD;
        double bound = horizon * pace.at(now);
        double most = MOST_OF_THE_HORIZON * horizon;
        double ownWork = own.work(most, isQueueing(own) || own.slow.at(now) > SLOW_SHARE_OF_A_QUEUE);
        if (kind == Kind.ACCEPTED) {
            return ownWork < Math.max(bound, horizon * cores);
        }
        double counted = ownWork;
        for (FlowAccount other : unfinished.flows()) {
            if (other != own && (kind == Kind.BACKGROUND || standsInTheWay(other, demand, now))) {
                counted += other.work(most, isQueueing(other));
            }
        }
        if (kind == Kind.BACKGROUND) {
            return counted < bound || ownWork == 0;
        }
        double weight = Math.min(work, most);
        // A small share is left for the flow that sends most, unless that is a hot object, of which there may be
        // hundreds.
        return counted < bound + DEVIATIONS * (1 - 0.75 * flood) * Math.sqrt(bound * weight)
                || (kind != Kind.HOT_OBJECT
                        && ownWork + weight < bound / (2 * unfinished.flows().size()));
    }

    private static boolean standsInTheWay(FlowAccount other, double ofDemand, long now) {
        return other.flow.kind() != Kind.BACKGROUND && other.demand(now) <= FAR_MORE * ofDemand;
    }

    private boolean hasCallers() {
        return unfinished.flows().stream().anyMatch(account -> account.flow.isOfCallers());
    }

    private boolean isQueueing(FlowAccount account) {
        return isLagging || (account.flow.kind() != Kind.STORAGE && (areCallsSlow || areCoresBehind));
    }

    private static double horizonAt(double flood) {
        return HORIZON_OF_A_BURST - flood * (HORIZON_OF_A_BURST - HORIZON_OF_A_FLOOD);
    }

    /** Finds the requests that have become overdue, and judges the pace by them. Returns the time. */
    private long review() {
        long now = nanoTime.getAsLong();
        if (now - reviewedAt < REVIEW_INTERVAL.toNanos()) {
            return now;
        }
        isLagging = schedulingDelay.get().compareTo(LAG_OF_A_QUEUE) >= 0;
        areCallsSlow = slow.at(now) > SLOW_SHARE_OF_A_QUEUE;
        double flood = Math.min(1, refused.at(now) / REFUSED_IN_A_FLOOD);
        unfinished.age(horizonAt(flood), now);
        double all = 0;
        double queued = 0;
        for (FlowAccount account : unfinished.flows()) {
            if (account.flow.kind() != Kind.BACKGROUND) {
                all += account.inTime.work + account.overdue.work;
                queued += isQueueing(account) ? account.overdue.work : 0;
            }
        }
        double elapsed = (double) (now - reviewedAt) / 1e9;
        // Slow disks make every call slow at any load, so slowness alone says nothing until the bound has been reached.
        if (queued > OVERDUE_SHARE_WHEN_BEHIND * all && (isLagging || flood > OVERDUE_SHARE_WHEN_BEHIND)) {
            pace.loseTrust(Math.min(elapsed, 2 * secondsOf(REVIEW_INTERVAL)));
        } else {
            pace.regainTrust(elapsed * (1 - flood));
        }
        reviewedAt = now;
        return now;
    }

    private void add(FlowAccount account, Duration cpu, Object request, Duration life, long now) {
        unfinished.add(request, new UnfinishedWork.Request(account, secondsOf(cpu), now, now + life.toNanos()));
    }

    private static double secondsOf(Duration time) {
        return (double) time.toNanos() / 1e9;
    }
}
