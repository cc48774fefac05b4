package dev.driftwood.invocation.home;

import dev.driftwood.cluster.consensus.NotApplied;
import dev.driftwood.cluster.consensus.Replica;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Sees to it that every invocation of one home ends. Each replica watches, and the leader acts: it starts another
 * attempt when one goes quiet, and gives up when time or attempts run out.
 *
 * <p>Nothing here bears on safety. A wrong guess, or two replicas that both believe they lead, only makes rival
 * attempts, which the {@link Ledger} stops. Each replica times an invocation by its own monotonic clock, and the leader
 * writes that age to the log. So it survives failovers and restarts, and ignores the wall clock.
 */
public final class Recovery {
    /** An attempt is quiet after this long without a report, times the number of attempts so far. */
    public static final Duration QUIET = Duration.ofMillis(1500);

    /** Leaves room, within the promised 30 seconds, for closing and for settling the last write. */
    static final Duration TIME_LIMIT = Duration.ofSeconds(22);

    /** Those steps take longer while the node lags, and so does telling the client. So they begin this much sooner. */
    private static final int LAGS_TO_CLOSE = 80;

    private static final Duration LEAST_TIME_LIMIT = Duration.ofSeconds(18);

    static final int MAX_ATTEMPTS = 5;

    private static final Duration AGE_STEP = Duration.ofSeconds(1);
    private static final int MAX_AGED_AT_ONCE = 20_000;
    private static final Logger log = LoggerFactory.getLogger(Recovery.class);

    /** Where recovery's new attempts run. */
    public interface Runner {
        /** Whether there is room for another attempt now. If so, it is counted as started. */
        boolean admitRetry();

        /** How long messages now wait for a thread. */
        Duration lag();

        /** Starts an attempt that first replays the history in the verdict. */
        void start(Verdict granted);
    }

    /** What recovery needs of its node, for all the homes there. */
    public record Surroundings(
            Homes homes,
            Closing closing,
            Runner runner,
            Consumer<Entry> announce,
            Executor tasks,
            LongSupplier nanoTime) {}

    private record State(long index, HashRange range, Counters counters, List<Entry> unfinished) {}

    private interface Task {
        void run() throws HomeUnreachable;
    }

    private final ShardId home;
    private final Surroundings node;

    private Map<Long, Watch> watches = new HashMap<>();
    private @Nullable State lastRead;
    private long agedAt;
    private long period = -1;
    private long periodSeenAt;

    public Recovery(ShardId home, Surroundings node) {
        this.home = home;
        this.node = node;
        agedAt = now();
    }

    /** Notes that an attempt is alive, if this is its home, and returns whether it should go on. */
    public synchronized boolean heardFrom(InvocationNumber number) {
        if (lastRead == null || !isHomeOf(number, lastRead.range())) {
            return true;
        }
        Watch watch = watches.get(number.sequence());
        if (watch != null) {
            watch.heardAt = now();
        }
        return watch != null || number.sequence() >= lastRead.counters().getNextSequence();
    }

    /** A shard that has never split does not know its range, but has accepted all its invocations itself. */
    private boolean isHomeOf(InvocationNumber number, HashRange range) {
        return range.equals(HashRange.ALL) ? number.isFromUnsplit(home) : range.contains(number.home());
    }

    /** Notes that an attempt had to make room for others. That is no fault of the function's, so it does not count. */
    public synchronized void heardEvicted(InvocationNumber number) {
        Watch watch = watches.get(number.sequence());
        if (watch != null && lastRead != null && isHomeOf(number, lastRead.range())) {
            watch.wasEvicted = true;
        }
    }

    /** Call this a few times a second. It never waits. */
    public synchronized void review(Replica replica) throws NotApplied {
        State state = stateOf(replica);
        watch(state);
        countPeriods(state.counters(), replica.isLeader());
        if (replica.isLeader()) {
            commitAges();
            Duration limit = timeLimit();
            state.unfinished().forEach(entry -> consider(entry, limit));
        }
    }

    /** The table changes only with the log, so an idle home is not read again. */
    private State stateOf(Replica replica) throws NotApplied {
        if (lastRead == null || lastRead.index() != replica.context().index()) {
            lastRead = replica.read(HomeMachine.ID, (view, context) -> {
                var entries = new Entries(view);
                return new State(context.index(), context.range(), entries.counters(), entries.unfinished());
            });
        }
        return lastRead;
    }

    private void watch(State state) {
        Map<Long, Watch> current = new HashMap<>();
        for (Entry entry : state.unfinished()) {
            Watch watch = watches.getOrDefault(entry.getSequence(), new Watch(now()));
            watch.see(Duration.ofMillis(entry.getAgeMillis()), now());
            current.put(entry.getSequence(), watch);
        }
        watches = current;
    }

    private void consider(Entry entry, Duration limit) {
        Watch watch = Objects.requireNonNull(watches.get(entry.getSequence()));
        if (watch.isBeingHandled) {
            return;
        }
        var number = InvocationNumber.of(entry);
        int excused = Math.min(entry.getAttempts(), entry.getExcused() + (watch.wasEvicted ? 1 : 0));
        int attempts = entry.getAttempts() - excused;
        Duration quiet = QUIET.multipliedBy(Math.max(1, attempts));
        boolean isQuiet = now() - watch.heardAt >= quiet.toNanos();

        if (entry.hasClosing()) {
            handle(
                    watch,
                    entry,
                    () -> node.closing().giveUp(number, entry.getClosing()).ifPresent(node.announce()));
        } else if (watch.age().compareTo(limit) >= 0) {
            String why = "it could not be finished within " + limit.toSeconds()
                    + " s: an object that it reads is unreachable, or the cluster is overloaded";
            handle(watch, entry, () -> giveUp(number, entry, "timed_out", why));
        } else if (isQuiet && attempts >= MAX_ATTEMPTS) {
            String why =
                    "each of " + attempts + " attempts was lost with its node, or needed more memory than its node has";
            handle(watch, entry, () -> giveUp(number, entry, "too_many_attempts", why));
        } else if (isQuiet && node.runner().admitRetry()) {
            watch.wasEvicted = false;
            handle(watch, entry, () -> retry(number, entry, excused));
        }
    }

    private Duration timeLimit() {
        return Collections.max(
                List.of(LEAST_TIME_LIMIT, TIME_LIMIT.minus(node.runner().lag().multipliedBy(LAGS_TO_CLOSE))));
    }

    private void retry(InvocationNumber number, Entry entry, int excused) throws HomeUnreachable {
        Verdict verdict = node.homes().retry(number, entry.getAttempts() + 1, excused);
        if (verdict.getGranted()) {
            log.info("Its attempt went quiet; starting attempt {}", entry.getAttempts() + 1);
            node.runner().start(verdict);
        }
    }

    /** An invocation that waits for a shard that it writes is owed its time from when that shard is back. */
    private void giveUp(InvocationNumber number, Entry entry, String code, String why) throws HomeUnreachable {
        if (node.closing().wouldStall(entry)) {
            log.info("Its time starts again, since the shard that it writes cannot be reached");
            node.homes().reprieve(number);
            return;
        }
        log.warn("Giving up: {}", why);
        Fault fault = Fault.newBuilder().setCode(code).setMessage(why).build();
        node.closing().giveUp(number, fault).ifPresent(node.announce());
    }

    private void commitAges() {
        Map<Long, Long> ages = new TreeMap<>();
        watches.forEach((sequence, watch) -> {
            if (watch.unlogged().compareTo(AGE_STEP) >= 0 && ages.size() < MAX_AGED_AT_ONCE) {
                ages.put(sequence, watch.age().toMillis());
            }
        });
        if (!ages.isEmpty() && now() - agedAt >= AGE_STEP.toNanos()) {
            agedAt = now();
            spawn(() -> node.homes().age(home, ages));
        }
    }

    /** A period ends only once a replica has itself seen it last for its whole length, so none is ever short. */
    private void countPeriods(Counters counters, boolean leads) {
        if (counters.getPeriod() != period) {
            period = counters.getPeriod();
            periodSeenAt = now();
        } else if (leads
                && now() - periodSeenAt >= node.homes().retention().period().toNanos()) {
            periodSeenAt = now();
            long next = period + 1;
            spawn(() -> {
                while (node.homes().expire(home, next)) {
                    log.debug("Home {} has more expired invocations to drop", home);
                }
            });
        }
    }

    private void handle(Watch watch, Entry entry, Task task) {
        watch.isBeingHandled = true;
        spawn(() -> {
            try (var _ = logAs(entry.getRequest())) {
                task.run();
            } finally {
                synchronized (this) {
                    watch.isBeingHandled = false;
                    watch.heardAt = now();
                }
            }
        });
    }

    private void spawn(Task task) {
        node.tasks().execute(() -> {
            try {
                task.run();
            } catch (HomeUnreachable | StoreException e) {
                log.debug("Recovery at home {} will try again: {}", home, e.getMessage());
            }
        });
    }

    private long now() {
        return node.nanoTime().getAsLong();
    }

    /** Names the invocation on every line that this thread logs, until it is closed. */
    public static MDC.MDCCloseable logAs(Request request) {
        return MDC.putCloseable("invocation", request.getId());
    }
}
