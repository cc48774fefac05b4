package dev.driftwood.invocation.host;

import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.GuestThread;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.GuestExecutor;
import dev.driftwood.invocation.memory.BlockingListener;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.placement.ExecutionLeg;
import dev.driftwood.invocation.placement.LegForecast;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives functions turns on this node's cores. A turn lasts until the next effect, so a parked function holds no thread.
 *
 * <p>Turns that are expected to be short have a lane of their own. In each lane, one turn runs for each core, earliest
 * due first. Guest code cannot be interrupted, so a turn that outlasts its {@link #SLICE} lets a more urgent one start
 * beside it, and the kernel shares the core between them. It keeps the others out for its {@link #TENURE}: sharing
 * makes everything that runs late, and gains nothing for what was due later anyway.
 * A turn that stalls, waiting for memory, gives up its place at once, and that time is no sign of busy cores.
 *
 * <p>A forecast can be wrong, and long turns that all share the cores would all end too late. So once enough of a function's
 * short turns have overstayed to fill the cores, its other short turns are <em>held back</em> until one of those ends.
 * Likewise, while several of a function's turns stall, its new runs are held back. They would only take a part of what they need.
 */
public final class WorkerPool implements GuestExecutor, BlockingListener {
    private static final Duration SLICE = Duration.ofMillis(50);
    private static final Duration TENURE = Duration.ofMillis(250);

    /**
     * Most functions are due the same time after they began, so the oldest goes first, and one that visits many nodes
     * does not join the back of each queue. Only one that computes for long is due later, and lets others by.
     * One whose work others wait to share is due at once, and so is a retry of one that has written.
     */
    private static final Duration DUE_AFTER = Duration.ofSeconds(1);

    private static final int DUE_AFTER_CPU_TIMES = 2;

    /** A function may compute for half of the time that its invocation has, so a turn needs half a core. */
    private static final int OVERSTAYERS_ON_A_CORE = 2;

    /** A turn that is held back is carried if the function's calls end so fast that it needs only twice its wait so far. */
    private static final int CARRIED_FOR_EACH_ENDING = 2;

    private static final Duration FORECAST_SLACK = Duration.ofMillis(2);

    /** Each keeps a thread. Any more keep their places too. */
    private static final int MOST_STALLED = 32;

    private static final int MOST_STALLED_OF_A_FUNCTION = 2;

    /** With more held back for memory, the last would not get theirs in time. */
    private static final int MOST_UNBEGUN = 16;

    private static final Comparator<Turn> BY_DUE = (a, b) -> Long.signum(a.dueAt - b.dueAt);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<Turn> CURRENT = new ThreadLocal<>();

    private final int cores;
    private final Lane shortLane;
    private final Lane longLane;
    private final Executor threads = Executors.newCachedThreadPool(GuestThread.factory("guest"));
    private final EffectiveCpuShare share = new EffectiveCpuShare();
    private final Map<String, PriorityQueue<Turn>> heldBackByCode = new HashMap<>();
    private final Map<String, PriorityQueue<Turn>> unbegunByCode = new HashMap<>();
    private final List<Turn> stalled = new ArrayList<>();
    private boolean isTimerSet;

    /** When a long turn could start, as things stood at the last change. Null if it could at once. */
    private volatile @Nullable Deadline freeAt;

    private static final class Turn {
        final Lane lane;
        final Attempt attempt;
        final String code;
        final long dueAt;
        final long expectedNanos;
        final Supplier<Step> guest;
        final CompletableFuture<Step> next = new CompletableFuture<>();
        long queuedAt;
        boolean wasHeldBack;
        boolean holdsNoMemory;

        /** How many long calls of its function have ended here while it was held back. */
        int endingsSeen;

        long startedAt;
        volatile long cpuBefore;
        volatile @Nullable Thread thread;

        Turn(Lane lane, Attempt attempt, long dueAt, long expectedNanos, Supplier<Step> guest) {
            this.lane = lane;
            this.attempt = attempt;
            code = attempt.journey().code();
            this.dueAt = dueAt;
            this.expectedNanos = expectedNanos;
            this.guest = guest;
        }

        /** Whether it has outlasted its slice by computing, and not only because its thread had to wait. */
        boolean overstays(long now) {
            Thread runner = thread;
            return now - startedAt >= SLICE.toNanos()
                    && runner != null
                    && runner.getState() == Thread.State.RUNNABLE
                    && cpuNanos() > 2 * expectedNanos + FORECAST_SLACK.toNanos();
        }

        long cpuNanos() {
            Thread runner = thread;
            return runner == null ? 0 : THREADS.getThreadCpuTime(runner.threadId()) - cpuBefore;
        }
    }

    public WorkerPool(int cores) {
        this.cores = cores;
        longLane = new Lane(3 * cores, TENURE);
        // Functions that have never run before start here, and any number of them may turn out to be long.
        shortLane = new Lane(Math.max(64, 4 * cores), SLICE);
    }

    @Override
    public Step run(Attempt attempt, Supplier<Step> guest) {
        LegForecast rest = attempt.journey().forecast();
        long cpuNanos = attempt.journey().cpuNanos() + rest.cpuNanos();
        long allowedNanos = attempt.journey().isAwaited() || attempt.holdsTurn()
                ? 0
                : Math.max(DUE_AFTER.toNanos(), DUE_AFTER_CPU_TIMES * cpuNanos);
        Lane lane = rest.isShort() ? shortLane : longLane;
        var turn = new Turn(lane, attempt, attempt.journey().beganAtNanos() + allowedNanos, rest.cpuNanos(), guest);
        turn.holdsNoMemory =
                attempt.lodger().map(GuestMemoryLease::holdsNothing).orElse(false)
                        && attempt.journey().cpuNanos() == 0;
        if (attempt.journey().leg().kind() != ExecutionLeg.Kind.READ) {
            // Placement has spoken for a leg that reads, on the node that chose where it runs.
            attempt.journey().joinsQueue(waitFor(rest.isShort()));
        }
        synchronized (this) {
            lane.add(turn);
            dispatch();
        }
        try {
            return turn.next.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException thrown ? thrown : e;
        }
    }

    @Override
    public synchronized Stall begin() {
        Turn turn = CURRENT.get();
        if (turn == null || stalled.size() == MOST_STALLED || !turn.lane.running.remove(turn)) {
            return () -> {};
        }
        stalled.add(turn);
        dispatch();
        long since = System.nanoTime();
        return () -> carryOn(turn, since);
    }

    private synchronized void carryOn(Turn turn, long stalledSince) {
        stalled.remove(turn);
        turn.startedAt += System.nanoTime() - stalledSince;
        turn.lane.running.add(turn);
    }

    /** How long a new turn would wait for a core. */
    public synchronized Duration waitFor(boolean isShort) {
        long now = System.nanoTime();
        if (isShort) {
            boolean isJammed = shortLane.running.size() >= shortLane.maxRunning;
            Duration forecast = timeFor(shortLane.waitingNanos + (isJammed ? shortLane.runningNanos(now) : 0));
            // Older functions go first, so their later turns will jump this queue, and no forecast includes those.
            Duration seen = shortLane.longestWait(now);
            return seen.compareTo(forecast) > 0 ? seen : forecast;
        }
        int overstayers = shortLane.running.size() - shortLane.withinSlice(now);
        if (longLane.running.size() + longLane.waiting.size() + overstayers < cores * share.value()) {
            return Duration.ZERO;
        }
        return timeFor(longLane.waitingNanos
                + longLane.runningNanos(now)
                + shortLane.waitingNanos
                + shortLane.runningNanos(now)
                + heldBackNanos());
    }

    /** Each is expected to compute as much as the longest running turn of its function has. */
    private long heldBackNanos() {
        long nanos = 0;
        for (var held : heldBackByCode.entrySet()) {
            nanos += held.getValue().size()
                    * runningOf(held.getKey()).mapToLong(Turn::cpuNanos).max().orElse(0);
        }
        return nanos;
    }

    private Stream<Turn> runningOf(String code) {
        return shortLane.running.stream().filter(turn -> turn.code.equals(code));
    }

    /** How many more of the function's short turns may overstay. */
    private int roomToOverstay(String code, long now) {
        List<Turn> overstayers = new ArrayList<>();
        for (Turn turn : shortLane.running) {
            if (turn.overstays(now) && turn.code.equals(code)) {
                overstayers.add(turn);
            }
        }
        return mayOverstay(overstayers, now) - overstayers.size();
    }

    /** How many like these the cores can carry. It goes by what they get, since the cores may be shared. */
    private int mayOverstay(List<Turn> overstayers, long now) {
        double coresUsed = 0;
        for (Turn turn : overstayers) {
            coresUsed += (double) turn.cpuNanos() / (double) (now - turn.startedAt);
        }
        return (int) Math.max(cores, Math.round(OVERSTAYERS_ON_A_CORE * Math.min(cores, coresUsed)));
    }

    /** They go back one for each free place, so that the lane's queue never shows them to other functions. */
    private void releaseHeldBack(long now) {
        heldBackByCode.forEach((code, held) -> {
            long onTheirWay = runningOf(code)
                    .filter(turn -> turn.wasHeldBack && !turn.overstays(now))
                    .count();
            for (long room = roomToOverstay(code, now) - onTheirWay; room > 0 && !held.isEmpty(); room--) {
                shortLane.add(held.remove());
            }
        });
        heldBackByCode.values().removeIf(PriorityQueue::isEmpty);
        unbegunByCode.forEach((code, held) -> {
            if (!isShortOfMemory(code)) {
                held.element().lane.add(held.remove());
            }
        });
        unbegunByCode.values().removeIf(PriorityQueue::isEmpty);
    }

    /**
     * @param codes the functions whose calls need so much more CPU time or memory than was expected that they fill this node
     * @param carried the attempts that are running, apart from the youngest, if more have started than the cores can carry,
     *     and those that are held back but will soon start
     */
    record Crowding(Set<String> codes, Set<Attempt> carried) {
        boolean holdsBack(Attempt attempt) {
            return codes.contains(attempt.journey().code()) && !carried.contains(attempt);
        }
    }

    synchronized Crowding crowding() {
        long now = System.nanoTime();
        Set<String> codes = new HashSet<>(heldBackByCode.keySet());
        codes.addAll(unbegunByCode.keySet());
        List<Turn> running = new ArrayList<>(stalled);
        running.addAll(shortLane.running);
        running.addAll(longLane.running);
        running.stream()
                .filter(turn -> turn.overstays(now))
                .collect(Collectors.groupingBy(turn -> turn.code))
                .forEach((code, overstayers) -> {
                    int fitting = mayOverstay(overstayers, now);
                    if (overstayers.size() > fitting) {
                        codes.add(code);
                        overstayers.stream().sorted(BY_DUE).skip(fitting).forEach(running::remove);
                    }
                });
        heldBackByCode.values().forEach(held -> running.addAll(soonToStart(held)));
        return new Crowding(codes, running.stream().map(turn -> turn.attempt).collect(Collectors.toSet()));
    }

    private static List<Turn> soonToStart(PriorityQueue<Turn> held) {
        List<Turn> queue = held.stream().sorted(BY_DUE).toList();
        return IntStream.range(0, queue.size())
                .filter(place -> place < CARRIED_FOR_EACH_ENDING * queue.get(place).endingsSeen)
                .mapToObj(queue::get)
                .toList();
    }

    /** A cheap call says nothing of how fast the long ones get through, and nor does one that was cancelled. */
    private void noteEnding(Turn turn, long callCpuNanos) {
        PriorityQueue<Turn> held = heldBackByCode.get(turn.code);
        if (held != null && callCpuNanos >= SLICE.toNanos()) {
            held.forEach(waiting -> waiting.endingsSeen++);
        }
    }

    /** Whether few enough runs are held back for memory that the node may take more. */
    public synchronized boolean hasRoomToWait() {
        return unbegunByCode.values().stream().mapToInt(PriorityQueue::size).sum() < MOST_UNBEGUN;
    }

    private boolean isShortOfMemory(String code) {
        return stalled.size() >= MOST_STALLED_OF_A_FUNCTION
                && stalled.stream().filter(turn -> turn.code.equals(code)).count() >= MOST_STALLED_OF_A_FUNCTION;
    }

    /** Returns whether it has to wait for others of its function, and if so keeps it until then. */
    private boolean holdBack(Turn turn, long now) {
        if (turn.holdsNoMemory && isShortOfMemory(turn.code)) {
            unbegunByCode
                    .computeIfAbsent(turn.code, _ -> new PriorityQueue<>(BY_DUE))
                    .add(turn);
            return true;
        } else if (turn.lane == shortLane && roomToOverstay(turn.code, now) <= 0) {
            turn.wasHeldBack = true;
            heldBackByCode
                    .computeIfAbsent(turn.code, _ -> new PriorityQueue<>(BY_DUE))
                    .add(turn);
            return true;
        }
        return false;
    }

    /** Like {@link #waitFor} a long turn, but takes no lock. Empty once the running turns have outlasted their forecast. */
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

    public int count() {
        return cores;
    }

    private void dispatch() {
        long now = System.nanoTime();
        releaseHeldBack(now);
        shortLane.startWhatFits(now);
        longLane.startWhatFits(now);
        Duration backlog = waitFor(false);
        freeAt = backlog.isZero() ? null : Deadline.after(backlog);
        if (!isTimerSet
                && !(shortLane.waiting.isEmpty()
                        && longLane.waiting.isEmpty()
                        && heldBackByCode.isEmpty()
                        && unbegunByCode.isEmpty())) {
            isTimerSet = true;
            CompletableFuture.delayedExecutor(SLICE.toNanos() / 2, TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(this::onTimer);
        }
    }

    private synchronized void onTimer() {
        isTimerSet = false;
        dispatch();
    }

    private final class Lane {
        final int maxRunning;
        final long tenureNanos;
        final PriorityQueue<Turn> waiting = new PriorityQueue<>(BY_DUE);
        final SequencedSet<Turn> waitingByArrival = new LinkedHashSet<>();
        final List<Turn> running = new ArrayList<>();
        long waitingNanos;

        Lane(int maxRunning, Duration tenure) {
            this.tenureNanos = tenure.toNanos();
            this.maxRunning = maxRunning;
        }

        void add(Turn turn) {
            turn.queuedAt = System.nanoTime();
            waiting.add(turn);
            waitingByArrival.add(turn);
            waitingNanos += turn.expectedNanos;
        }

        void startWhatFits(long now) {
            for (Turn turn = startNext(now); turn != null; turn = startNext(now)) {
                Turn first = turn;
                threads.execute(() -> takeTurns(first));
            }
        }

        private @Nullable Turn startNext(long now) {
            while (!waiting.isEmpty() && holdBack(waiting.element(), now)) {
                var _ = removeFirst();
            }
            if (waiting.isEmpty() || running.size() >= maxRunning || inTheWayOf(waiting.element(), now) >= cores) {
                return null;
            }
            Turn turn = removeFirst();
            turn.startedAt = now;
            running.add(turn);
            return turn;
        }

        private Turn removeFirst() {
            Turn turn = waiting.remove();
            waitingByArrival.remove(turn);
            waitingNanos -= turn.expectedNanos;
            return turn;
        }

        /** The thread that ends a turn takes the next, which saves putting one thread to sleep and waking another. */
        private void takeTurns(Turn first) {
            Turn turn = first;
            while (turn != null) {
                CURRENT.set(turn);
                turn = take(turn);
            }
            CURRENT.remove();
        }

        private @Nullable Turn take(Turn turn) {
            turn.cpuBefore = THREADS.getCurrentThreadCpuTime();
            turn.thread = Thread.currentThread();
            long earlierCpuNanos = turn.attempt.journey().cpuNanos();
            boolean hasEnded = false;
            try {
                Step step = turn.guest.get();
                hasEnded = step instanceof Step.Finished;
                turn.next.complete(step);
            } catch (RuntimeException | Error e) {
                turn.next.completeExceptionally(e);
            }
            long cpuNanos = THREADS.getCurrentThreadCpuTime() - turn.cpuBefore;
            synchronized (WorkerPool.this) {
                share.observe(cpuNanos, fairShare() * (double) (System.nanoTime() - turn.startedAt));
                running.remove(turn);
                if (hasEnded) {
                    noteEnding(turn, earlierCpuNanos + cpuNanos);
                }
                Turn next = startNext(System.nanoTime());
                dispatch();
                return next;
            }
        }

        private int inTheWayOf(Turn next, long now) {
            int count = 0;
            for (Turn turn : running) {
                long keepsItsPlace = turn.dueAt - next.dueAt <= 0 ? tenureNanos : SLICE.toNanos();
                count += now - turn.startedAt < keepsItsPlace ? 1 : 0;
            }
            return count;
        }

        Duration longestWait(long now) {
            return Duration.ofNanos(waitingByArrival.isEmpty() ? 0 : now - waitingByArrival.getFirst().queuedAt);
        }

        int withinSlice(long now) {
            int count = 0;
            for (Turn turn : running) {
                count += now - turn.startedAt < SLICE.toNanos() ? 1 : 0;
            }
            return count;
        }

        /** One that has run past its forecast is expected to run as much again. */
        long runningNanos(long now) {
            double speed = fairShare() * share.value();
            long left = 0;
            for (Turn turn : running) {
                left += Math.abs(turn.expectedNanos - (long) (speed * (double) (now - turn.startedAt)));
            }
            return left;
        }
    }
}
