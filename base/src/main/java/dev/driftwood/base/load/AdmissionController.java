package dev.driftwood.base.load;

import static dev.driftwood.base.load.Congestion.HORIZON_OF_A_FLOOD;
import static dev.driftwood.base.load.Congestion.secondsOf;
import static dev.driftwood.base.load.FlowAccount.WORK_OF_A_SMALL_CALL;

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
 * weighed by CPU time, but only against each other: a weight that is wrong is as wrong in the pace, and cancels out. {@link WorkBound}
 * says whose work counts against whom.
 *
 * <p><b>Only a queue is overload.</b> A request keeps its place for a moment, and for as much longer as {@link Congestion} shows that
 * calls queue. After that it is waiting for a shard or a service, and stands in no other flow's way. A node is trusted to use what it gets of its cores
 * unless its calls queue, and a few calls of a light load are admitted even then, since a busy host makes calls queue at any load.
 */
public final class AdmissionController {
    /** About what the platform spends on a look-up, on all nodes. */
    public static final Duration LOOK_UP_COST = Duration.ofNanos(500_000);

    /** The same for a commit. */
    public static final Duration COMMIT_COST = Duration.ofMillis(2);

    /** In cores, at least, and as a share of them. With each call counted as a waiting one, that is 25 calls a second. */
    private static final double LIGHT_LOAD = 0.5;

    private static final double LIGHT_SHARE = 0.25;

    /** With more unfinished, a node is too slow even for a light load, and calls that it accepted would run out of time. */
    private static final int FEW_REQUESTS = 32;

    private static final int FEW_REQUESTS_WHEN_STARVED = 8;
    private static final Duration LAG_WHEN_STARVED = Duration.ofMillis(100);

    private static final double OVERDUE_SHARE_WHEN_BEHIND = 0.1;
    private static final Duration REVIEW_INTERVAL = Duration.ofMillis(50);

    private static final Duration TIME_TO_ASK = Duration.ofMillis(30);

    /** Less than the calls ahead of it take, and enough for a flood to have had most of its calls refused. */
    private static final Duration SECOND_LOOK_AFTER = Duration.ofMillis(200);

    /** Every call has ended by then. */
    private static final Duration FORGOTTEN_AFTER = Duration.ofSeconds(30);

    private final int cores;
    private final Supplier<Duration> schedulingDelay;
    private final LongSupplier nanoTime;
    private final NodePace pace;
    private final UnfinishedWork unfinished = new UnfinishedWork();
    private final Congestion congestion;
    private final WorkBound bound;
    private final DecayingCount onTheirWay;
    private final DecayingCount offered;
    private final DecayingCount justAdmitted;
    private long reviewedAt;
    private Duration lag = Duration.ZERO;

    /** @param schedulingDelay how long messages wait for a thread, here or at the peers that this node calls */
    public AdmissionController(int cores, Supplier<Duration> schedulingDelay, LongSupplier nanoTime) {
        this.cores = cores;
        this.schedulingDelay = schedulingDelay;
        this.nanoTime = nanoTime;
        reviewedAt = nanoTime.getAsLong();
        onTheirWay = new DecayingCount(TIME_TO_ASK, reviewedAt);
        offered = new DecayingCount(Duration.ofSeconds(1), reviewedAt);
        justAdmitted = new DecayingCount(SECOND_LOOK_AFTER, reviewedAt);
        pace = new NodePace(cores, reviewedAt);
        congestion = new Congestion(reviewedAt);
        bound = new WorkBound(cores, unfinished, pace, congestion);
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
            congestion.noteVerdict(!fits, secondsOf(cpu), pace.at(now), now);
        }
        if (fits) {
            add(account, cpu, request, FORGOTTEN_AFTER, now);
            justAdmitted.add(Math.min(secondsOf(cpu), WORK_OF_A_SMALL_CALL), now);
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
        return justAdmitted.at(now) > HORIZON_OF_A_FLOOD * Math.max(pace.usableCores(), pace.at(now))
                && !fitsAFlood(request, now);
    }

    private synchronized boolean passesSecondLook(Object request) {
        long now = review();
        boolean passes = !congestion.isBeyondAnyBurst(now) || fitsAFlood(request, now);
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
            onTheirWay.add(Math.min(secondsOf(cpu), WORK_OF_A_SMALL_CALL), now);
        } else {
            noteSent(account, secondsOf(cpu), now);
            if (flow.isOfCallers()) {
                congestion.noteVerdict(true, secondsOf(cpu), pace.at(now), now);
            }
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
            pace.noteEnded(ended.work, now);
            if (!ended.waitsElsewhere) {
                ended.account.noteEnded(ended.waitBy(now) > Congestion.SLOW_AFTER, ended.work, now);
            }
            if (ended.account.flow.isOfCallers()) {
                noteHasPassedThreads(ended, now);
            }
        });
    }

    /** Notes that the request needs a slow shard or another service, so that its length says nothing even of its own flow. */
    public synchronized void noteWaitsElsewhere(Object request) {
        unfinished.find(request).ifPresent(call -> call.waitsElsewhere = true);
    }

    /** Notes that such a request has reached its service, so that from now on no wait for threads explains its length. */
    public synchronized void noteBeginsToWait(Object request) {
        long now = review();
        unfinished.find(request).ifPresent(call -> noteHasPassedThreads(call, now));
    }

    private void noteHasPassedThreads(UnfinishedWork.Request call, long now) {
        if (!call.hasPassedThreads) {
            call.hasPassedThreads = true;
            congestion.noteWaited(call.waitBy(now), call.work, now);
        }
    }

    /** Notes how long a function would now wait for one of this node's cores. */
    public synchronized void noteWaitForCore(Duration wait) {
        congestion.noteWaitForCore(wait, nanoTime.getAsLong());
    }

    /** Notes how much of its cores' time this node's functions get. Its host, its compilers and the platform take the rest. */
    public synchronized void noteShareOfCores(double share) {
        pace.noteShareOfCores(share);
    }

    /** Notes that so many nodes like this one send a hot object's calls to its holders, since no other node can copy it. */
    public synchronized void noteGateways(AdmissionFlow flow, double gateways) {
        unfinished.accountOf(flow, review()).gateways = gateways;
    }

    /** Whether calls have lately waited long for this node's cores, or been refused. */
    public synchronized boolean hasLatelyQueued() {
        return congestion.hasLatelyQueued(review());
    }

    public synchronized int unfinishedOf(AdmissionFlow flow) {
        return unfinished.accountOf(flow, review()).unfinished();
    }

    /** For a node that has just started, whose code is not compiled yet. It takes a few calls, and more while it does not lag. */
    public synchronized void beginSlowStart() {
        var _ = review();
        pace.beginSlowStart();
    }

    /** For a node that has no load to return to. */
    public synchronized void endSlowStart() {
        pace.endSlowStart();
    }

    public Duration schedulingDelay() {
        return schedulingDelay.get();
    }

    private void noteSent(FlowAccount account, double work, long now) {
        account.noteSent(work, now);
        if (account.flow.kind() != Kind.BACKGROUND) {
            offered.add(account.flow.isOfCallers() ? Math.max(work, WORK_OF_A_SMALL_CALL) : work, now);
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
        return bound.hasRoom(own, work, unseenWork, leastFlood, now);
    }

    /** Finds the requests that have become overdue, and judges the pace by them. Returns the time. */
    private long review() {
        long now = nanoTime.getAsLong();
        if (now - reviewedAt < REVIEW_INTERVAL.toNanos()) {
            return now;
        }
        lag = schedulingDelay.get();
        congestion.review(lag, WorkBound.FAR_MORE * Math.max(pace.usableCores(), pace.at(now)), REVIEW_INTERVAL, now);
        double flood = congestion.flood(now);
        unfinished.age(congestion.horizonAt(flood, now), congestion, now);
        bound.review(now);
        reviewTrust(congestion.provenFlood(now), (double) (now - reviewedAt) / 1e9, now);
        reviewedAt = now;
        return now;
    }

    /** Every gateway gains alike and loses in proportion, which evens out their shares. */
    private void reviewTrust(double flood, double elapsed, long now) {
        double horizon = congestion.horizonAt(flood, now);
        double behind = 1 - horizon / congestion.timeInQueues();
        boolean keepsUp = (pace.isInSlowStart() ? congestion.mostForThreads() : congestion.waitForThreads()) < horizon;
        if (congestion.isOver(now) && keepsUp) {
            pace.restoreTrust(elapsed, now);
        } else if (behind > 0
                && unfinished.overdueShare() > OVERDUE_SHARE_WHEN_BEHIND
                && flood > OVERDUE_SHARE_WHEN_BEHIND
                && !isLoadLight(now)) {
            pace.loseTrust(behind * flood * Math.min(elapsed, 2 * secondsOf(REVIEW_INTERVAL)));
        } else if (keepsUp) {
            pace.regainTrust(elapsed, now);
        }
    }

    private void add(FlowAccount account, Duration cpu, Object request, Duration life, long now) {
        unfinished.add(request, new UnfinishedWork.Request(account, secondsOf(cpu), now, now + life.toNanos()));
    }
}
