package dev.driftwood.base.load;

import dev.driftwood.base.DecayingCount;
import dev.driftwood.base.load.AdmissionFlow.Kind;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The one way into a node for clients' work. Thread-safe.
 *
 * <p><b>The rule.</b> A request is refused if the node's unfinished work is more than ends within a <em>horizon</em>, at the
 * {@link NodePace} of late. By Little's law, what is admitted then takes about that long, whichever resource is short. Requests are
 * weighed by CPU time, but only against each other: a weight that is wrong is as wrong in the pace, and cancels out.
 *
 * <p><b>What counts against a request.</b> Not the work of flows that send far more than its own, so those are refused first. If the
 * node could serve all smaller flows in full, they are <em>bystanders</em>, and keep a burst's horizon.
 * An overdue request may only be waiting for a dead shard or a slow disk. So it counts in full only while the cores are behind, as a
 * small call while nearly all calls are slow, and otherwise not at all.
 *
 * <p><b>Slowness alone refuses nothing.</b> A stall or a busy host makes calls slow at any load, and refusing some would not help the
 * rest. So a few calls of a light load are always admitted, and a node is trusted to use its cores until it has had to refuse.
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

    /** For work that comes all at once, and must leave callers about half of the cores. */
    private static final double HORIZON_BESIDE_CALLERS = 0.15;

    /** A burst becomes a flood by degrees, as the share of refusals rises to this, or as the queue at the cores lasts. */
    private static final double REFUSED_IN_A_FLOOD = 0.25;

    /** The refusals after one stall are a small share of this time's calls. If they halved the horizon, they would bring many more. */
    private static final Duration MEMORY_OF_A_FLOOD = Duration.ofSeconds(3);

    /** In seconds. A longer wait for a core shrinks the bound of the flows that send most, long before the pace has followed. */
    private static final double WAIT_IN_A_FLOOD = 0.13;

    /** A long call takes one core, however long it is. With this share of the horizon each, there are enough to keep the cores busy. */
    private static final double MOST_OF_THE_HORIZON = 0.7;

    /** Requests come at random, so they may exceed the bound by so many standard deviations, and by a quarter of that in a flood. */
    private static final double DEVIATIONS = 2;

    private static final int FAR_MORE = 2;

    /** With the flows that a hot object passes. */
    private static final double MOST_OVER_THE_BOUND = 1.4;

    /** As a share. While a surge is shut out, the pace is only the bystanders' own, and does not show whether they fit. */
    private static final double LEAST_CORES_FOR_BYSTANDERS = 0.7;

    /** In cores, at least, and as a share of them. With each call counted as a waiting one, that is 25 calls a second. */
    private static final double LIGHT_LOAD = 0.5;

    private static final double LIGHT_SHARE = 0.25;

    /** With more unfinished, a node is too slow even for a light load, and calls that it accepted would run out of time. */
    private static final int FEW_REQUESTS = 32;

    private static final int FEW_REQUESTS_WHEN_STARVED = 8;
    private static final Duration LAG_WHEN_STARVED = Duration.ofMillis(100);

    /** In seconds. A call that waits longer is slow. */
    private static final double SLOW_AFTER = 0.15;

    /** A dead shard or a slow disk delays some calls. Only a queue delays nearly all. */
    private static final double SLOW_SHARE_OF_A_QUEUE = 0.75;

    /** Bursts keep calls waiting for cores for no more of the time than this. */
    private static final double SLOW_SHARE_OF_A_BURST = 0.5;

    private static final double SHARE_BY_CHANCE = 0.02;
    private static final Duration MEMORY_OF_QUEUES = Duration.ofSeconds(2);

    /** Messages wait this long for a thread only on a node that is cold or crowded, where perhaps no call ends at all. */
    private static final Duration LAG_OF_A_QUEUE = Duration.ofMillis(10);

    /** In seconds. What a call weighs once it no longer needs a core. */
    private static final double WORK_OF_A_WAITING_CALL = 0.02;

    /** Added to the calls among which refusals are counted, so that a few by chance are no flood. */
    private static final double CALLS_THAT_PROVE_LITTLE = 8;

    /** The same for slow endings, in seconds of work. */
    static final double WORK_THAT_PROVES_LITTLE = 0.005;

    /** Every gateway gains alike and loses in proportion, which evens out their shares. */
    private static final double TRUST_REGAINED_IN_A_FLOOD = 0.2;

    private static final double OVERDUE_SHARE_WHEN_BEHIND = 0.1;
    private static final Duration REVIEW_INTERVAL = Duration.ofMillis(50);

    private static final Duration TIME_TO_ASK = Duration.ofMillis(30);

    /** Less than the calls ahead of it take, and enough for a flood to have had most of its calls refused. */
    private static final Duration SECOND_LOOK_AFTER = Duration.ofMillis(200);

    private static final double REFUSED_BEYOND_ANY_BURST = 0.5;

    /** Every call has ended by then. */
    private static final Duration FORGOTTEN_AFTER = Duration.ofSeconds(30);

    private final int cores;
    private final Supplier<Duration> schedulingDelay;
    private final LongSupplier nanoTime;
    private final NodePace pace;
    private final UnfinishedWork unfinished = new UnfinishedWork();
    private final RecentShare slow;
    private final RecentShare refused;
    private final RecentShare refusedForAWhile;
    private final RecentShare refusedOfLongCalls;
    private final DecayingCount onTheirWay;
    private final DecayingCount offered;
    private final DecayingCount justAdmitted;
    private final RecentShare queuedAtCores;
    private long reviewedAt;
    private double greatestDemand;
    private boolean doSmallerFlowsFit;
    private Duration lag = Duration.ZERO;
    private boolean isLagging;
    private boolean areCallsSlow;
    private boolean areCoresBehind;
    private volatile Duration waitForCore = Duration.ZERO;

    /** @param schedulingDelay how long messages wait for a thread, here or at the peers that this node calls */
    public AdmissionController(int cores, Supplier<Duration> schedulingDelay, LongSupplier nanoTime) {
        this.cores = cores;
        this.schedulingDelay = schedulingDelay;
        this.nanoTime = nanoTime;
        reviewedAt = nanoTime.getAsLong();
        onTheirWay = new DecayingCount(TIME_TO_ASK, reviewedAt);
        offered = new DecayingCount(Duration.ofSeconds(1), reviewedAt);
        justAdmitted = new DecayingCount(SECOND_LOOK_AFTER, reviewedAt);
        queuedAtCores = new RecentShare(MEMORY_OF_QUEUES, secondsOf(MEMORY_OF_QUEUES) / 4, reviewedAt);
        pace = new NodePace(cores, reviewedAt);
        slow = new RecentShare(RecentShare.MEMORY, WORK_THAT_PROVES_LITTLE, reviewedAt);
        refused = new RecentShare(RecentShare.MEMORY, CALLS_THAT_PROVE_LITTLE, reviewedAt);
        refusedForAWhile = new RecentShare(MEMORY_OF_A_FLOOD, CALLS_THAT_PROVE_LITTLE, reviewedAt);
        refusedOfLongCalls = new RecentShare(NodePace.MEMORY_OF_LONG_CALLS, CALLS_THAT_PROVE_LITTLE, reviewedAt);
    }

    /**
     * Whether the request may go ahead. If so it is unfinished until it is {@linkplain #release released}.
     *
     * @param cpu about what it will cost the cluster
     */
    public synchronized boolean admit(AdmissionFlow flow, Duration cpu, Object request) {
        long now = review();
        FlowAccount account = unfinished.accountOf(flow, now);
        noteSent(account, secondsOf(cpu), now);
        boolean fits = fits(account, secondsOf(cpu), 0, 0, now);
        if (flow.isOfCallers()) {
            noteVerdict(!fits, secondsOf(cpu), now);
        }
        if (fits) {
            add(account, cpu, request, FORGOTTEN_AFTER, now);
            justAdmitted.add(Math.min(secondsOf(cpu), WORK_OF_A_WAITING_CALL), now);
        }
        return fits;
    }

    /**
     * Whether a call that has just been admitted may start. If not, it has been refused and released.
     *
     * <p>A flood begins like a burst, and small calls share the cores, so if a burst's worth started beside a flood's refusals, all
     * would be late. So those that a flood has no room for pause first, until it is known which this is.
     */
    public boolean confirm(Object request, Consumer<Duration> pause) {
        if (!isInSuddenCrowd(request)) {
            return true;
        }
        pause.accept(SECOND_LOOK_AFTER);
        return passesSecondLook(request);
    }

    private synchronized boolean isInSuddenCrowd(Object request) {
        long now = review();
        return justAdmitted.at(now) > HORIZON_OF_A_FLOOD * Math.max(cores, pace.at(now)) && !fitsAFlood(request, now);
    }

    private synchronized boolean passesSecondLook(Object request) {
        long now = review();
        boolean passes = refused.at(now) < REFUSED_BEYOND_ANY_BURST || fitsAFlood(request, now);
        if (!passes) {
            release(request, false);
        }
        return passes;
    }

    private boolean fitsAFlood(Object request, long now) {
        return unfinished
                .find(request)
                .map(call -> !call.account.flow.isOfCallers() || fits(call.account, call.work, -call.work, 1, now))
                .orElse(true);
    }

    /**
     * Whether the request should go on to ask {@link #admit}. If not, it has been refused. Those that are on their way there count
     * against it, or each free place would let many go that way in vain.
     */
    public synchronized boolean mayAdmit(AdmissionFlow flow, Duration cpu) {
        long now = review();
        FlowAccount account = unfinished.accountOf(flow, now);
        boolean fits = fits(account, secondsOf(cpu), onTheirWay.at(now), 0, now);
        if (fits) {
            onTheirWay.add(Math.min(secondsOf(cpu), WORK_OF_A_WAITING_CALL), now);
        } else {
            noteSent(account, secondsOf(cpu), now);
            noteVerdict(flow.isOfCallers(), secondsOf(cpu), now);
        }
        return fits;
    }

    /** Like {@link #admit}, for work whose ending this node will not hear of. It counts as unfinished for so long. */
    public synchronized boolean admitFor(AdmissionFlow flow, Duration cpu, Duration time) {
        long now = review();
        FlowAccount account = unfinished.accountOf(flow, now);
        boolean fits = fits(account, secondsOf(cpu), 0, 0, now);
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
            ended.account.noteEnded(isSlow, ended.work, now);
            if (ended.account.flow.isOfCallers()) {
                slow.add(isSlow, ended.work, now);
            }
        });
    }

    /** Notes how long a function would now wait for one of this node's cores. */
    public void noteWaitForCore(Duration wait) {
        waitForCore = wait;
    }

    /** Notes that so many nodes like this one send a hot object's calls to its holders, since no other node can copy it. */
    public synchronized void noteGateways(AdmissionFlow flow, double gateways) {
        unfinished.accountOf(flow, review()).gateways = gateways;
    }

    /** Whether calls have lately waited long for this node's cores, or been refused. */
    public synchronized boolean hasLatelyQueued() {
        long now = review();
        return queuedAtCores.at(now) + refused.at(now) > SHARE_BY_CHANCE;
    }

    public synchronized int unfinishedOf(AdmissionFlow flow) {
        return unfinished.accountOf(flow, review()).unfinished();
    }

    /** For a node that has just started, whose code is not compiled yet. It takes a few calls, and more while it does not lag. */
    public synchronized void beginSlowStart() {
        var _ = review();
        pace.loseTrust(Double.POSITIVE_INFINITY);
    }

    /** For a node that has no load to return to. */
    public synchronized void endSlowStart() {
        pace.regainTrust(Double.POSITIVE_INFINITY, nanoTime.getAsLong());
    }

    public Duration schedulingDelay() {
        return schedulingDelay.get();
    }

    private void noteSent(FlowAccount account, double work, long now) {
        account.noteSent(work, now);
        if (account.flow.kind() != Kind.BACKGROUND) {
            offered.add(account.flow.isOfCallers() ? Math.max(work, WORK_OF_A_WAITING_CALL) : work, now);
        }
    }

    private boolean hasFewRequests() {
        return unfinished.count() < (lag.compareTo(LAG_WHEN_STARVED) < 0 ? FEW_REQUESTS : FEW_REQUESTS_WHEN_STARVED);
    }

    private boolean isLoadLight(long now) {
        return offered.at(now) < Math.max(LIGHT_LOAD, LIGHT_SHARE * cores);
    }

    private boolean fits(FlowAccount own, double work, double unseenWork, double leastFlood, long now) {
        Kind kind = own.flow.kind();
        if (kind != Kind.BACKGROUND && kind != Kind.RETRY && hasFewRequests() && isLoadLight(now)) {
            return true;
        }
        double demand = own.demand;
        boolean sendsMost = own.flow.isOfCallers() && FAR_MORE * demand >= greatestDemand;
        boolean isBystander = own.flow.isOfCallers() && !sendsMost && doSmallerFlowsFit;
        double ofNode =
                NodePace.isLong(work) ? refusedOfLongCalls.at(now) / REFUSED_IN_A_FLOOD : floodOfFrequentCalls(now);
        // A surge on one object is known for a flood before any of it has been refused.
        double surge = kind == Kind.HOT_OBJECT ? demand / cores : 0;
        double flood = Math.clamp(Math.max(surge, isBystander ? 0 : Math.max(leastFlood, ofNode)), 0, 1);
        double horizon = switch (kind) {
            case RETRY -> HORIZON_BESIDE_CALLERS;
            case BACKGROUND -> hasCallers() ? HORIZON_BESIDE_CALLERS : HORIZON_OF_A_FLOOD;
            default -> horizonAt(flood);
        };
        double bound = horizon * pace.at(now);
        double most = MOST_OF_THE_HORIZON * horizon;
        double ownWork = own.work(most, mostOfOverdue(own, most, own.slow.at(now) > SLOW_SHARE_OF_A_QUEUE));
        if (kind == Kind.ACCEPTED || kind == Kind.RETRY) {
            return ownWork < Math.max(bound, horizon * cores);
        }
        if (kind == Kind.HOT_OBJECT
                && ((own.isMostlyOverdue() && !isBystander) || own.exceedsItsShareOf(horizon * cores, now))) {
            // Its holders are full, which no pace of this node shows.
            return false;
        }
        double counted = ownWork + unseenWork;
        double all = counted;
        for (FlowAccount other : unfinished.flows()) {
            if (other != own && other.flow.kind() != Kind.BACKGROUND) {
                double ofOther = other.work(most, mostOfOverdue(other, most, false));
                all += ofOther;
                counted += other.demand <= FAR_MORE * demand ? ofOther : 0;
            }
        }
        if (kind == Kind.BACKGROUND) {
            return all < bound || ownWork == 0;
        }
        double mostOfAll = Math.min(HORIZON_OF_A_BURST * pace.at(now), MOST_OVER_THE_BOUND * bound);
        if (kind == Kind.HOT_OBJECT && all > (isBystander ? horizon * Math.max(cores, pace.at(now)) : mostOfAll)) {
            // A flood makes dozens of objects hot, and each that sends less would fill the bound once more.
            return false;
        }
        double weight = Math.min(work, most);
        if (sendsMost) {
            double harmlessWait = work + HORIZON_OF_A_BURST - flood * (HORIZON_OF_A_BURST - WAIT_IN_A_FLOOD);
            bound *= Math.min(1, harmlessWait / secondsOf(waitForCore));
        }
        // A small share is left for the flow that sends most, unless that is a hot object, of which there may be
        // hundreds.
        return counted < bound + DEVIATIONS * (1 - 0.75 * flood) * Math.sqrt(bound * weight)
                || (kind != Kind.HOT_OBJECT
                        && ownWork + weight < bound / (2 * unfinished.flows().size()));
    }

    /** Every gateway sees a lasting queue at the cores. Going by refusals alone, those that had none would keep the others' share. */
    private double floodOfFrequentCalls(long now) {
        double lasting =
                (queuedAtCores.at(now) - SLOW_SHARE_OF_A_BURST) / (SLOW_SHARE_OF_A_QUEUE - SLOW_SHARE_OF_A_BURST);
        return Math.max(Math.min(refused.at(now), refusedForAWhile.at(now)) / REFUSED_IN_A_FLOOD, lasting);
    }

    private void noteVerdict(boolean isRefused, double work, long now) {
        if (NodePace.isLong(work)) {
            refusedOfLongCalls.add(isRefused, 1, now);
        } else {
            refused.add(isRefused, 1, now);
            refusedForAWhile.add(isRefused, 1, now);
        }
    }

    private boolean hasCallers() {
        return unfinished.flows().stream().anyMatch(account -> account.flow.isOfCallers());
    }

    /** The most that each of the flow's overdue requests counts for. */
    private double mostOfOverdue(FlowAccount account, double most, boolean isFlowSlow) {
        boolean runsFunctions = account.flow.kind() != Kind.STORAGE;
        if (isLagging || (runsFunctions && areCoresBehind)) {
            return most;
        }
        return isFlowSlow || (runsFunctions && areCallsSlow) ? WORK_OF_A_WAITING_CALL : 0;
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
        lag = schedulingDelay.get();
        isLagging = lag.compareTo(LAG_OF_A_QUEUE) >= 0;
        queuedAtCores.add(secondsOf(waitForCore) > SLOW_AFTER, secondsOf(REVIEW_INTERVAL), now);
        areCallsSlow = slow.at(now) > SLOW_SHARE_OF_A_QUEUE;
        double flood =
                Math.min(1, Math.max(floodOfFrequentCalls(now), refusedOfLongCalls.at(now) / REFUSED_IN_A_FLOOD));
        areCoresBehind = secondsOf(waitForCore) > horizonAt(flood);
        unfinished.age(horizonAt(flood), now);
        greatestDemand = unfinished.greatestDemandOfCallers();
        doSmallerFlowsFit = unfinished.coresAskedBelow(greatestDemand / FAR_MORE)
                < Math.max(pace.at(now), LEAST_CORES_FOR_BYSTANDERS * cores);
        double all = 0;
        double queued = 0;
        for (FlowAccount account : unfinished.flows()) {
            if (account.flow.kind() != Kind.BACKGROUND) {
                all += account.inTime.work + account.overdue.work;
                queued += account.work(0, mostOfOverdue(account, Double.MAX_VALUE, false));
            }
        }
        double elapsed = (double) (now - reviewedAt) / 1e9;
        if (queued > OVERDUE_SHARE_WHEN_BEHIND * all && flood > OVERDUE_SHARE_WHEN_BEHIND && !isLoadLight(now)) {
            pace.loseTrust(flood * Math.min(elapsed, 2 * secondsOf(REVIEW_INTERVAL)));
        } else if (!isLagging) {
            pace.regainTrust(elapsed * Math.max(TRUST_REGAINED_IN_A_FLOOD, 1 - flood), now);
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
