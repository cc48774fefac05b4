package dev.driftwood.invocation.host;

import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.GuestThread;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.GuestExecutor;
import dev.driftwood.invocation.memory.BlockingListener;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.LegForecast;
import dev.driftwood.invocation.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives functions turns on this node's cores. A turn lasts until the next effect, so a parked function holds no thread.
 *
 * <p>Turns that are expected to be short have a lane of their own. In each lane, one turn runs for each core, least
 * slack first. Guest code cannot be interrupted, so a turn that outlasts its {@link #SLICE} lets a far more urgent one start
 * beside it, and the kernel shares the core between them. It keeps the others out for its {@link #TENURE}: sharing
 * makes everything that runs late, and gains nothing for what was due later anyway.
 * A turn that stalls, waiting for memory, gives up its place at once, and that time is no sign of busy cores.
 * Turns that need far more than was forecast make others of their function wait: see {@link HeldBackTurns}.
 *
 * <p>Long turns of background work have a third lane, which stands in nobody's way: the kernel takes the core from its threads.
 * Until such a call is accepted, it waits for an idle core and is held back, so it is refused rather than left to time out.
 */
public final class WorkerPool implements GuestExecutor, InvocationAdmission.CoreQueues, BlockingListener {
    static final Duration SLICE = Duration.ofMillis(50);
    private static final Duration TENURE = Duration.ofMillis(500);

    /**
     * Most functions are due the same time after they began, so the oldest goes first, and one that visits many nodes
     * does not join the back of each queue. Only one that computes for long is due later, and lets others by.
     * One whose work others wait to share is due at once, and so is a retry of one that has written.
     */
    private static final int DUE_AFTER_CPU_TIMES = 2;

    /**
     * A turn is due later by this many times its own flow's queue beyond a harmless one, as on a virtual clock. So however much
     * of a surge has got in, other flows pass it for as long as they need no more than three quarters of the cores.
     */
    private static final int DUE_AFTER_OWN_QUEUES = 4;

    private static final Duration HARMLESS_QUEUE_OF_A_SURGE = Duration.ofMillis(100);

    /** Near capacity the commonest function has most of the queue, and must not do all of the waiting as well. */
    private static final Duration HARMLESS_QUEUE_OF_A_FUNCTION = Duration.ofMillis(400);

    /** Enough to spread background work, and too little to send callers to a core that other callers keep busy. */
    private static final Duration MOST_QUOTED_FOR_BACKGROUND = Duration.ofMillis(100);

    /** Each keeps a thread. Any more keep their places too. */
    private static final int MOST_STALLED = 32;

    private static final ThreadLocal<GuestTurn> CURRENT = new ThreadLocal<>();

    private final int cores;
    private final TurnLane shortLane;
    private final TurnLane longLane;
    private final TurnLane backgroundLane;
    private final EffectiveCpuShare share = new EffectiveCpuShare();
    private final List<GuestTurn> stalled = new ArrayList<>();
    private final HeldBackTurns heldBack;
    private boolean isTimerSet;

    /** When a long turn could start, as things stood at the last change. Null if it could at once. */
    private volatile @Nullable Deadline freeAt;

    public WorkerPool(int cores) {
        this.cores = cores;
        Executor threads = Executors.newCachedThreadPool(GuestThread.factory("guest"));
        backgroundLane = new TurnLane(
                2 * cores, TENURE, Executors.newCachedThreadPool(GuestThread.backgroundFactory("background-guest")));
        longLane = new TurnLane(3 * cores, TENURE, threads);
        // Functions that have never run before start here, and any number of them may turn out to be long.
        shortLane = new TurnLane(Math.max(64, 4 * cores), SLICE, threads);
        heldBack = new HeldBackTurns(cores, shortLane, longLane, stalled);
    }

    @Override
    public Step run(Attempt attempt, Supplier<Step> guest) {
        LegForecast rest = attempt.journey().forecast();
        long cpuNanos = attempt.journey().cpuNanos() + rest.cpuNanos();
        TurnLane lane = rest.isShort() ? shortLane : attempt.request().getIsBackground() ? backgroundLane : longLane;
        long allowedNanos = attempt.journey().isAwaited() || attempt.holdsTurn() || lane == backgroundLane
                ? 0
                : Math.max(AttemptTrace.DUE_AFTER.toNanos(), DUE_AFTER_CPU_TIMES * cpuNanos)
                        + nanosToYield(lane, attempt);

        long dueAt = attempt.journey().sentAtNanos() + allowedNanos;
        var turn = new GuestTurn(lane, attempt, dueAt, rest.cpuNanos(), guest);
        turn.holdsNoMemory =
                attempt.lodger().map(GuestMemoryLease::holdsNothing).orElse(false)
                        && attempt.journey().cpuNanos() == 0;
        synchronized (this) {
            lane.add(turn, System.nanoTime());
            dispatch();
        }
        try {
            return turn.next.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException thrown ? thrown : e;
        }
    }

    private synchronized long nanosToYield(TurnLane lane, Attempt attempt) {
        Request request = attempt.request();
        Duration harmless = request.getFlow() == 0 && !request.getIsBackground()
                ? HARMLESS_QUEUE_OF_A_FUNCTION
                : HARMLESS_QUEUE_OF_A_SURGE;
        return lane.nanosToYield(
                InvocationAdmission.flowOf(attempt.request()),
                own -> DUE_AFTER_OWN_QUEUES
                        * Math.max(0, timeFor(own).minus(harmless).toNanos()),
                System.nanoTime());
    }

    @Override
    public synchronized Stall begin() {
        GuestTurn turn = CURRENT.get();
        if (turn == null || stalled.size() == MOST_STALLED || !turn.lane.running.remove(turn)) {
            return () -> {};
        }
        stalled.add(turn);
        dispatch();
        long since = System.nanoTime();
        return () -> carryOn(turn, since);
    }

    private synchronized void carryOn(GuestTurn turn, long stalledSince) {
        stalled.remove(turn);
        turn.startedAt += System.nanoTime() - stalledSince;
        turn.lane.running.add(turn);
    }

    /** How long a caller's new turn would wait for a core. */
    @Override
    public synchronized Duration waitFor(boolean isShort) {
        long now = System.nanoTime();
        double speed = fairShare() * share.value();
        if (isShort) {
            boolean isJammed = shortLane.running.size() >= shortLane.maxRunning;
            Duration forecast = timeFor(shortLane.waitingNanos + (isJammed ? shortLane.runningNanos(now, speed) : 0));
            // Older functions go first, so their later turns will jump this queue, and no forecast includes those.
            Duration seen = shortLane.longestWait(now);
            return seen.compareTo(forecast) > 0 ? seen : forecast;
        }
        int overstayers = shortLane.running.size() - shortLane.withinSlice(now);
        if (longLane.running.size() + longLane.waiting.size() + overstayers < cores * share.value()) {
            return Duration.ZERO;
        }
        return timeFor(longLane.waitingNanos
                + longLane.runningNanos(now, speed)
                + shortLane.waitingNanos
                + shortLane.runningNanos(now, speed)
                + heldBack.expectedNanos());
    }

    /** Like {@link #waitFor} a long turn, but as placement compares nodes, which should prefer an idle core to background work's. */
    public synchronized Duration quotedWait() {
        if (longLane.running.size() + backgroundLane.running.size() < cores) {
            return waitFor(false);
        }
        Duration background = timeFor(backgroundLane.waitingNanos + backgroundLane.runningNanos(System.nanoTime(), 1));
        return waitFor(false).plus(Collections.min(List.of(background, MOST_QUOTED_FOR_BACKGROUND)));
    }

    @Override
    public synchronized boolean isBackgroundBehind() {
        return backgroundLane.waiting.size() >= cores;
    }

    /**
     * @param codes the functions whose calls need so much more CPU time or memory than was expected that they fill this node
     * @param carried the attempts that are running, apart from the youngest, if more have started than the cores can carry,
     *     and those that are held back but will soon start
     * @param waitingForIdleCores background attempts
     */
    record Crowding(Set<String> codes, Set<Attempt> carried, Set<Attempt> waitingForIdleCores) {
        Crowding(Set<String> codes, Set<Attempt> carried) {
            this(codes, carried, Set.of());
        }

        boolean holdsBack(Attempt attempt) {
            return waitingForIdleCores.contains(attempt)
                    || (codes.contains(attempt.journey().code()) && !carried.contains(attempt));
        }
    }

    synchronized Crowding crowding() {
        Crowding ofFunctions = heldBack.crowding(System.nanoTime());
        return new Crowding(
                ofFunctions.codes(),
                ofFunctions.carried(),
                backgroundLane.waiting.stream()
                        .map(turn -> turn.attempt)
                        .filter(WorkerPool::mayWaitForAnIdleCore)
                        .collect(Collectors.toSet()));
    }

    /** The parent of a task or of a rendition may have been accepted. */
    private static boolean mayWaitForAnIdleCore(Attempt attempt) {
        return attempt.mayBeRefused()
                && attempt.task().isEmpty()
                && !attempt.request().hasCapture();
    }

    /** So many of each function's turns may wait for memory without holding its new runs back. */
    synchronized void excuseStalls(Map<String, Integer> byCode) {
        heldBack.excusedStalls = byCode;
    }

    /** Whether few enough runs are held back for memory that the node may take more. */
    public synchronized boolean hasRoomToWait() {
        return heldBack.hasRoomToWait();
    }

    /** Like {@link #quotedWait}, but takes no lock. Empty once the running turns have outlasted their forecast. */
    public Optional<Duration> backlog() {
        Deadline free = freeAt;
        return free == null
                ? Optional.of(Duration.ZERO)
                : Optional.of(free.remaining()).filter(Duration::isPositive);
    }

    private Duration timeFor(long cpuNanos) {
        return Duration.ofNanos((long) ((double) cpuNanos / (cores * share.value())));
    }

    /** How much of a core each running turn would get if guests had the cores to themselves. */
    private double fairShare() {
        return Math.min(1, (double) cores / Math.max(1, shortLane.running.size() + longLane.running.size()));
    }

    /** See {@link EffectiveCpuShare}. */
    @Override
    public synchronized double cpuShare() {
        return share.value();
    }

    /** Its turn, if that has a core. */
    synchronized Optional<GuestTurn> runningTurnOf(Attempt attempt) {
        return Stream.of(shortLane, longLane, backgroundLane)
                .flatMap(lane -> lane.running.stream())
                .filter(turn -> turn.attempt.equals(attempt))
                .findAny();
    }

    public int count() {
        return cores;
    }

    private void dispatch() {
        long now = System.nanoTime();
        heldBack.release(now);
        startWhatFits(shortLane, now);
        startWhatFits(longLane, now);
        startWhatFits(backgroundLane, now);
        Duration backlog = quotedWait();
        freeAt = backlog.isZero() ? null : Deadline.after(backlog);
        if (!isTimerSet
                && !(shortLane.waiting.isEmpty()
                        && longLane.waiting.isEmpty()
                        && backgroundLane.waiting.isEmpty()
                        && heldBack.isEmpty())) {
            isTimerSet = true;
            CompletableFuture.delayedExecutor(SLICE.toNanos() / 2, TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(this::onTimer);
        }
    }

    private synchronized void onTimer() {
        isTimerSet = false;
        dispatch();
    }

    private void startWhatFits(TurnLane lane, long now) {
        for (GuestTurn turn = startNext(lane, now); turn != null; turn = startNext(lane, now)) {
            GuestTurn first = turn;
            Runnable start = () -> lane.threads.execute(() -> takeTurns(first));
            if (Thread.currentThread() instanceof GuestThread) {
                // A new thread would add its niceness to this one's.
                Thread.startVirtualThread(start);
            } else {
                start.run();
            }
        }
    }

    private @Nullable GuestTurn startNext(TurnLane lane, long now) {
        while (!lane.waiting.isEmpty() && heldBack.holdBack(lane.waiting.element(), now)) {
            var _ = lane.removeFirst();
        }
        if (!lane.canStartFirst(cores, now)
                || (lane == backgroundLane
                        && mayWaitForAnIdleCore(lane.waiting.element().attempt)
                        && longLane.running.size() + backgroundLane.running.size() >= cores)) {
            return null;
        }
        GuestTurn turn = lane.removeFirst();
        turn.startedAt = now;
        lane.running.add(turn);
        return turn;
    }

    /** The thread that ends a turn takes the next, which saves putting one thread to sleep and waking another. */
    private void takeTurns(GuestTurn first) {
        GuestTurn turn = first;
        while (turn != null) {
            CURRENT.set(turn);
            turn = take(turn);
        }
        CURRENT.remove();
    }

    private @Nullable GuestTurn take(GuestTurn turn) {
        long earlierCpuNanos = turn.attempt.journey().cpuNanos();
        boolean hasEnded = turn.run();
        long cpuNanos = turn.cpuNanos();
        synchronized (this) {
            if (turn.lane != backgroundLane) {
                share.observe(cpuNanos, fairShare() * (double) (System.nanoTime() - turn.startedAt));
            }
            turn.lane.running.remove(turn);
            if (hasEnded) {
                heldBack.noteEnding(turn, earlierCpuNanos + cpuNanos);
            }
            GuestTurn next = startNext(turn.lane, System.nanoTime());
            dispatch();
            return next;
        }
    }
}
