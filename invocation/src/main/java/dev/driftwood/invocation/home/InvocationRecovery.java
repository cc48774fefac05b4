package dev.driftwood.invocation.home;

import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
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
 * writes that age to the log. So it survives failovers and restarts, and no two wall clocks are compared.
 */
public final class InvocationRecovery {
    /** An attempt is quiet after this long without a report, times the number of attempts so far. */
    public static final Duration QUIET = Duration.ofMillis(1500);

    static final Duration AGE_STEP = Duration.ofSeconds(1);

    private static final int MAX_IN_ONE_COMMAND = 20_000;

    private static final Logger log = LoggerFactory.getLogger(InvocationRecovery.class);

    /** Where recovery's new attempts run. */
    public interface Runner {
        /** What invocations of the module with this hash have lately computed. */
        Duration usualCpu(String code);

        /** Whether the share for retries covers one that computes for so long. If so, it is counted as started. */
        boolean admitRetry(Duration cpu);

        /** Starts a fresh run of the entry in the verdict, which has so long until its {@link InvocationDeadline}. */
        void start(Verdict granted, Duration timeLeft);
    }

    /** Ends the invocations that format V37 left half done. */
    public interface FormerInvocations {
        /** Returns the ended entry, unless someone else is ending it. */
        Optional<Entry> fail(InvocationNumber number) throws HomeUnreachable;
    }

    /** What recovery needs of its node, for all the homes there. */
    public record Surroundings(
            HomeClient homes,
            TransactionRecovery transactions,
            FormerInvocations v37,
            ShardCircuitBreaker breaker,
            Runner runner,

            Supplier<Uptime> uptime,
            Consumer<Entry> announce,
            Executor tasks,
            LongSupplier nanoTime) {}

    private record State(long index, HashRange range, Counters counters, List<UnfinishedInvocation> active) {}

    interface Task {
        void run() throws HomeUnreachable;
    }

    private final ShardId home;
    private final Surroundings node;
    private final RecoveryPolicy policy;
    private final HomeOutages outages;

    private Map<Long, AttemptLiveness> watches = new HashMap<>();
    private @Nullable State lastRead;
    private boolean hasLed;
    private long agedAt;
    private boolean isAging;
    private boolean isIndexing;
    private long period = -1;
    private long periodSeenAt;

    public InvocationRecovery(ShardId home, Surroundings node) {
        this.home = home;
        this.node = node;
        policy = new RecoveryPolicy(home, node);
        outages = new HomeOutages(home, node.breaker(), now());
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
            child.outages.inheritFrom(outages);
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
        return watch != null || number.sequence() >= lastRead.counters().getNextSequence();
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
        if (replica.isLeader() && !outages.hasAnswered() && !isAging) {
            watch(stateOf(replica), false);
            resetAges();
        }
        review(replica);
    }

    /** None of them is given up on while the command is under way. */
    private void resetAges() {
        Map<Long, AttemptLiveness> unaware = new HashMap<>(watches);
        unaware.values().removeIf(AttemptLiveness::hasSeenOutageOfHome);
        Map<Long, Long> ages = unaware.keySet().stream()
                .limit(MAX_IN_ONE_COMMAND)
                .collect(Collectors.toMap(sequence -> sequence, _ -> 0L));
        outages.seeAnswer();
        if (!ages.isEmpty()) {
            isAging = true;
            unaware.values().forEach(AttemptLiveness::beginHandling);
            spawn(() -> node.homes().age(home, ages, true), () -> {
                isAging = false;
                unaware.values().forEach(watch -> watch.isBeingHandled = false);
            });
        }
    }

    /** Call this a few times a second. It never waits. */
    public synchronized void review(Replica replica) throws NotApplied {
        // A leader has replayed the whole log, so this is asked before the table is read.
        boolean isFirstLead = !hasLed && replica.isLeader();
        State state = stateOf(replica);
        hasLed |= isFirstLead;
        watch(state, isFirstLead);
        countPeriods(state.counters(), replica.isLeader());
        if (replica.isLeader()) {
            indexOlderFailures(state.counters());
            commitAges(state);
            state.active().forEach(this::consider);
        }
    }

    /** How many invocations from before this node's start could be run now, as of the last review, and may still be on time. */
    public synchronized long backlog() {
        return Stream.ofNullable(lastRead)
                .flatMap(state -> state.active().stream())
                .filter(invocation -> Optional.ofNullable(watches.get(invocation.sequence()))
                        .filter(watch -> watch.usedSinceRestart.isPositive())
                        .isPresent())
                .filter(invocation -> invocation.shardsToGoOn().noneMatch(node.breaker()::isOpen))
                .count();
    }

    /** The table changes only with the log, so an idle home is not read again. */
    private State stateOf(Replica replica) throws NotApplied {
        State last = lastRead;
        if (last != null && last.index() == replica.context().index()) {
            return last;
        }
        outages.seeLogMove(now());
        lastRead = replica.read(HomeMachine.ID, (view, context) -> {
            var entries = new LedgerTable(view);
            return new State(
                    context.index(),
                    context.range(),
                    entries.counters(),
                    entries.unfinished().map(UnfinishedInvocation::of).toList());
        });
        return lastRead;
    }

    private void watch(State state, boolean isFirstLead) {
        // The log of a healthy home stands still too, if it has no ages to record.
        Optional<UnfinishedInvocation> ageing = state.active().stream()
                .filter(invocation -> !invocation.isPastAgeing())
                .findFirst();
        boolean isHomeDown = outages.isDown(ageing.map(first -> first.number().home()), now());
        Duration withMajority = outages.timeWithMajority(state.range(), now());
        // Once an outcome can no longer be on time, the invocation may as well have the time to succeed.
        boolean canBeOnTime = withMajority.compareTo(InvocationDeadline.PROMISED_ANSWER) < 0;
        Map<Long, AttemptLiveness> current = new HashMap<>();
        for (UnfinishedInvocation invocation : state.active()) {
            AttemptLiveness watch = watches.getOrDefault(invocation.sequence(), new AttemptLiveness(now()));
            watch.see(invocation.age(), isHomeDown, now());
            watch.precedesRestart |= isFirstLead && node.uptime().get().hasStartedSince(invocation.sentAt());
            watch.usedSinceRestart = watch.precedesRestart && canBeOnTime ? withMajority : Duration.ZERO;
            current.put(invocation.sequence(), watch);
        }
        watches = current;
    }

    private void consider(UnfinishedInvocation invocation) {
        AttemptLiveness watch = Objects.requireNonNull(watches.get(invocation.sequence()));
        if (!watch.isBeingHandled && !watch.wasJustHandled()) {
            policy.nextStep(invocation, watch).ifPresent(task -> handle(watch, invocation, task));
        }
    }

    private void commitAges(State state) {
        Map<Long, Long> ages = new TreeMap<>();
        for (UnfinishedInvocation invocation : state.active()) {
            AttemptLiveness watch = Objects.requireNonNull(watches.get(invocation.sequence()));
            if (watch.unlogged().compareTo(AGE_STEP) >= 0
                    && !invocation.isPastAgeing()
                    && ages.size() < MAX_IN_ONE_COMMAND) {
                ages.put(invocation.sequence(), watch.age().toMillis());
            }
        }
        // Commands that queued up at the start of an outage would commit after it, and so make it count.
        if (!ages.isEmpty() && !isAging && now() - agedAt >= AGE_STEP.toNanos()) {
            agedAt = now();
            isAging = true;
            spawn(() -> node.homes().age(home, ages, false), () -> isAging = false);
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
            spawn(() -> expire(next), () -> {});
        }
    }

    /** The command that expires records does that too, and need not wait for a period to end. */
    private void indexOlderFailures(Counters counters) {
        if (FailureIndexBackfill.mayBeLeft(counters) && !isIndexing) {
            isIndexing = true;
            spawn(() -> expire(counters.getPeriod()), () -> isIndexing = false);
        }
    }

    private void expire(long inPeriod) throws HomeUnreachable {
        while (node.homes().expire(home, inPeriod)) {
            log.debug("Home {} has more records to drop or to index", home);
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
                () -> watch.endHandling(now()));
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
