package dev.driftwood.invocation.home;

import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Suspension;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.liveness.ShardCircuitBreaker.Status;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Sees to it that every invocation of one home ends. Each replica watches, and the leader does what the
 * {@link RecoveryPolicy} says.
 *
 * <p>Nothing here bears on safety. A wrong guess, or two replicas that both believe they lead, only makes rival
 * attempts, which the {@link InvocationLedger} stops. Each replica times an invocation by its own monotonic clock, and the leader
 * writes that age to the log. So it survives failovers and restarts, and no time is read from the wall clock.
 */
public final class InvocationRecovery {
    /** An attempt is quiet after this long without a report, times the number of attempts so far. */
    public static final Duration QUIET = Duration.ofMillis(1500);

    private static final Set<Status> COMMITTING = Set.of(Status.ANSWERING, Status.STARVED);

    private static final Duration AGE_STEP = Duration.ofSeconds(1);

    /**
     * Ages are committed at every step, so a log that stands still for this long is in trouble. It is longer than the slack
     * with which a {@link AttemptLiveness} finds out that only its own replica was cut off.
     */
    private static final Duration STALL = AGE_STEP.multipliedBy(4);

    private static final int MAX_IN_ONE_COMMAND = 20_000;

    /** A successor's time has not begun, so thousands that wait for one shard can start a few at a time. */
    static final int MAX_RUNNING_SUCCESSORS = 16;

    private static final Logger log = LoggerFactory.getLogger(InvocationRecovery.class);

    /** Where recovery's new attempts run. */
    public interface Runner {
        /** What invocations of the module with this hash have lately computed. */
        Duration usualCpu(String code);

        /** Whether this node can take any more attempts at all. */
        boolean hasRoom();

        /** Whether the share for retries covers one that computes for so long. If so, it is counted as started. */
        boolean admitRetry(Duration cpu);

        /** How long messages now wait for a thread. */
        Duration lag();

        /** Starts an attempt that first replays the history in the verdict. */
        void start(Verdict granted);
    }

    /** What recovery needs of its node, for all the homes there. */
    public record Surroundings(
            HomeClient homes,
            AbortProtocol closing,
            ShardCircuitBreaker breaker,
            Runner runner,
            RetryPace pace,
            Instant bootedAt,
            Instant startedAt,
            Consumer<Entry> announce,
            Executor tasks,
            LongSupplier nanoTime) {}

    /** @param suspended what each suspended invocation waits for, by its sequence number */
    private record State(
            long index,
            HashRange range,
            Counters counters,
            List<UnfinishedInvocation> active,
            Map<Long, Suspension> suspended) {}

    interface Task {
        void run() throws HomeUnreachable;
    }

    private final ShardId home;
    private final Surroundings node;
    private final RecoveryPolicy policy;

    private Backlog backlog;
    private Map<Long, AttemptLiveness> watches = new HashMap<>();
    private @Nullable State lastRead;
    private long logMovedAt;
    private boolean wereHoldersGone;
    private boolean hasHomeAnswered;
    private long agedAt;
    private boolean isAging;
    private boolean isResuming;
    private long period = -1;
    private long periodSeenAt;

    public InvocationRecovery(ShardId home, Surroundings node) {
        this.home = home;
        this.node = node;
        policy = new RecoveryPolicy(home, node);
        backlog = new Backlog(node.startedAt(), now());
        agedAt = now();
    }

    /**
     * Call it before any home is reviewed. If this one has just been split off one of the others, it carries on from what that has
     * seen of its invocations, since their ages in the log show neither the time since a restart nor the end of an outage.
     */
    public synchronized void inheritFrom(Collection<InvocationRecovery> others, Replica replica) throws NotApplied {
        if (lastRead != null && lastRead.index() > 0) {
            return;
        }
        Set<InvocationNumber> own = stateOf(replica).active().stream()
                .map(UnfinishedInvocation::number)
                .collect(Collectors.toSet());
        others.stream().filter(other -> !other.home.equals(home)).forEach(other -> other.bequeath(own, this));
    }

    private synchronized void bequeath(Set<InvocationNumber> numbers, InvocationRecovery child) {
        List<Long> sequences = Stream.ofNullable(lastRead)
                .flatMap(state -> state.active().stream())
                .filter(invocation ->
                        numbers.contains(invocation.number()) && watches.containsKey(invocation.sequence()))
                .map(UnfinishedInvocation::sequence)
                .toList();
        if (!sequences.isEmpty()) {
            child.backlog = new Backlog(backlog);
            sequences.forEach(sequence ->
                    child.watches.put(sequence, new AttemptLiveness(Objects.requireNonNull(watches.get(sequence)))));
        }
    }

    /** Notes that an attempt is alive, if this is its home, and returns whether it should go on. */
    public synchronized boolean heardFrom(InvocationNumber number) {
        if (lastRead == null || !isHomeOf(number, lastRead.range())) {
            return true;
        }
        AttemptLiveness watch = watches.get(number.sequence());
        if (watch != null) {
            watch.heardAt = now();
        }
        return watch != null
                || lastRead.suspended().containsKey(number.sequence())
                || number.sequence() >= lastRead.counters().getNextSequence();
    }

    /** A shard that has never split does not know its range, but has accepted all its invocations itself. */
    private boolean isHomeOf(InvocationNumber number, HashRange range) {
        return range.equals(HashRange.ALL) ? number.isFromUnsplit(home) : range.contains(number.home());
    }

    /** Notes that an attempt had to make room for others, or met a silent shard. It did not kill its node, so it does not count. */
    public synchronized void heardExcused(InvocationNumber number) {
        AttemptLiveness watch = watches.get(number.sequence());
        if (watch != null && lastRead != null && isHomeOf(number, lastRead.range())) {
            watch.isAttemptExcused = true;
        }
    }

    /**
     * Call this in place of {@link #review} until the node has first become ready. A replica that is elected as soon as it has
     * restarted has found its home without a leader, so the majority was lost, and the promised time starts again.
     */
    public synchronized void reviewWhileStarting(Replica replica) throws NotApplied {
        if (replica.isLeader() && !hasHomeAnswered && !isAging) {
            watch(stateOf(replica));
            resetAges();
        }
        review(replica);
    }

    /** None of them is given up on while the command is under way. */
    private void resetAges() {
        Map<Long, AttemptLiveness> unaware = new HashMap<>(watches);
        unaware.values().removeIf(AttemptLiveness::hasSeenOutageOfHome);
        List<Long> sequences =
                unaware.keySet().stream().limit(MAX_IN_ONE_COMMAND).toList();
        hasHomeAnswered = true;
        if (!sequences.isEmpty()) {
            isAging = true;
            unaware.values().forEach(AttemptLiveness::beginHandling);
            spawn(() -> node.homes().resetAges(home, sequences), () -> {
                isAging = false;
                unaware.values().forEach(watch -> watch.isBeingHandled = false);
            });
        }
    }

    /** Whether invocations from before this node's start have yet to be run again. */
    public synchronized boolean hasBacklog() {
        return backlog.hasWork();
    }

    public synchronized int suspendedCount() {
        return lastRead == null ? 0 : lastRead.suspended().size();
    }

    /** Call this a few times a second. It never waits. */
    public synchronized void review(Replica replica) throws NotApplied {
        boolean hasReplayed = replica.isLeader();
        State state = stateOf(replica);
        if (hasReplayed) {
            backlog.seeLeadAt(state.counters().getNextSequence());
        }
        watch(state);
        countPeriods(state.counters(), replica.isLeader());
        if (replica.isLeader()) {
            commitAges();
            resumeThoseWhoseShardAnswers(state);
            state.active().forEach(invocation -> consider(invocation, state.counters()));
        }
    }

    /** The table changes only with the log, so an idle home is not read again, and nor are suspended invocations. */
    private State stateOf(Replica replica) throws NotApplied {
        State last = lastRead;
        if (last != null && last.index() == replica.context().index()) {
            return last;
        }
        logMovedAt = now();
        lastRead = replica.read(HomeMachine.ID, (view, context) -> {
            var entries = new LedgerTable(view);
            Counters counters = entries.counters();
            boolean areTheSame = last != null && last.counters().getSuspendedEdits() == counters.getSuspendedEdits();
            return new State(
                    context.index(),
                    context.range(),
                    counters,
                    entries.active(),
                    last != null && areTheSame ? last.suspended() : entries.suspended());
        });
        return lastRead;
    }

    private void watch(State state) {
        boolean isHomeSilent = isHomeSilent(state);
        if (!backlog.isOver()) {
            // The map hears of a split late, and until then has no holders for the new half.
            boolean areHoldersGone = state.range().equals(HashRange.ALL)
                    ? node.breaker().holdersLookGone(home)
                    : node.breaker().holdersLookGone(new KeyHash(state.range().first()));
            seeWaits(state);
            backlog.see(state.index(), state.active(), areHoldersGone, now());
        }
        Map<Long, AttemptLiveness> current = new HashMap<>();
        for (UnfinishedInvocation invocation : state.active()) {
            AttemptLiveness watch = watches.getOrDefault(invocation.sequence(), new AttemptLiveness(now()));
            boolean isHomeDown = watch.seeSilenceOfHome(isHomeSilent) || (isHomeSilent && wereHoldersGone);
            watch.see(invocation.age(), isHomeDown, now());
            watch.usedSinceRestart = backlog.timeUsedBy(invocation);
            watch.seeIntents(invocation.intents(), now());
            current.put(invocation.sequence(), watch);
        }
        watches = current;
    }

    /** An invocation is owed no time before its start, or while the holders of a shard that it writes are away. */
    private void seeWaits(State state) {
        ShardCircuitBreaker breaker = node.breaker();
        state.suspended().forEach((sequence, suspension) -> {
            if (suspension.getPrecedesStart() || breaker.holdersLookGone(new KeyHash(suspension.getKeyHash()))) {
                backlog.seeWait(sequence, now());
            }
        });
        breaker.noteGoneHolders();
        for (UnfinishedInvocation invocation : state.active()) {
            invocation
                    .keysToWrite()
                    .flatMap(key -> breaker.timeSinceHoldersWereGone(key).stream())
                    .forEach(ago -> backlog.seeWait(invocation.sequence(), now() - ago.toNanos()));
        }
    }

    /**
     * Also notes whether the home has lost its majority, and is not merely slow. Mistaking the one for the other would make an
     * outcome late. It is probed only while its log stands still, and once at first: a replica that has just started may have
     * missed the loss of the others, and takes that to be so until the log says otherwise.
     */
    private boolean isHomeSilent(State state) {
        if (state.active().isEmpty()) {
            wereHoldersGone = false;
            return false;
        }
        KeyHash key = state.active().getFirst().number().home();
        hasHomeAnswered = hasHomeAnswered || COMMITTING.contains(node.breaker().probe(key));
        if (now() - logMovedAt < STALL.toNanos()) {
            wereHoldersGone = !hasHomeAnswered;
            return false;
        }
        // Holders that have restarted are heard from some time before they may vote.
        wereHoldersGone |= node.breaker().holdersLookGone(key);
        return !COMMITTING.contains(node.breaker().probe(key));
    }

    private void consider(UnfinishedInvocation invocation, Counters counters) {
        AttemptLiveness watch = Objects.requireNonNull(watches.get(invocation.sequence()));
        if (!watch.isBeingHandled && !watch.wasJustHandled()) {
            policy.nextStep(invocation, watch, counters).ifPresent(task -> handle(watch, invocation, task));
        }
    }

    private void resumeThoseWhoseShardAnswers(State state) {
        if (isResuming) {
            return;
        }
        long successors = state.active().stream()
                .filter(invocation ->
                        invocation.isSuccessor() && invocation.blocked().isEmpty())
                .count();
        List<Long> sequences = Stream.concat(
                        whoseShardAnswers(state, false),
                        whoseShardAnswers(state, true).limit(Math.max(0, MAX_RUNNING_SUCCESSORS - successors)))
                .limit(MAX_IN_ONE_COMMAND)
                .toList();
        if (!sequences.isEmpty()) {
            isResuming = true;
            spawn(() -> node.homes().resume(home, sequences), () -> isResuming = false);
        }
    }

    private Stream<Long> whoseShardAnswers(State state, boolean precedesStart) {
        return state.suspended().entrySet().stream()
                .filter(waiting -> waiting.getValue().getPrecedesStart() == precedesStart)
                .filter(waiting -> COMMITTING.contains(
                        node.breaker().probe(new KeyHash(waiting.getValue().getKeyHash()))))
                .map(Map.Entry::getKey);
    }

    private void commitAges() {
        Map<Long, Long> ages = new TreeMap<>();
        watches.forEach((sequence, watch) -> {
            if (watch.unlogged().compareTo(AGE_STEP) >= 0 && ages.size() < MAX_IN_ONE_COMMAND) {
                ages.put(sequence, watch.age().toMillis());
            }
        });
        // Commands that queued up at the start of an outage would commit after it, and so make it count.
        if (!ages.isEmpty() && !isAging && now() - agedAt >= AGE_STEP.toNanos()) {
            agedAt = now();
            isAging = true;
            spawn(() -> node.homes().age(home, ages), () -> isAging = false);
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
            spawn(
                    () -> {
                        while (node.homes().expire(home, next)) {
                            log.debug("Home {} has more expired invocations to drop", home);
                        }
                    },
                    () -> {});
        }
    }

    private void handle(AttemptLiveness watch, UnfinishedInvocation invocation, Task task) {
        watch.beginHandling();
        spawn(
                () -> {
                    try (var _ = logAs(invocation.id())) {
                        task.run();
                    }
                },
                () -> {
                    watch.isBeingHandled = false;
                    watch.heardAt = now();
                });
    }

    /** @param afterwards runs under this object's lock, whether or not the task succeeded */
    private void spawn(Task task, Runnable afterwards) {
        node.tasks().execute(() -> {
            try {
                task.run();
            } catch (HomeUnreachable | StoreException e) {
                log.debug("Recovery at home {} will try again: {}", home, e.getMessage());
            } finally {
                synchronized (this) {
                    afterwards.run();
                }
            }
        });
    }

    private long now() {
        return node.nanoTime().getAsLong();
    }

    /** Names the invocation on every line that this thread logs, until it is closed. */
    public static MDC.MDCCloseable logAs(String id) {
        return MDC.putCloseable("invocation", id);
    }
}
