package dev.driftwood.invocation.home;

import static dev.driftwood.invocation.home.InvocationDeadline.CALL_PATIENCE;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.CommitRound;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.EarlyRun;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.ModulesInUse;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Stamp;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.OtherShardSilent;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.commit.TransactionDecider;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Every home's {@link InvocationLedger}, from any node. */
public final class HomeClient {

    private static final Duration CENSUS_PATIENCE = GroupCalls.TIME_TO_OUTLAST_A_RESTART;

    /** A slow home is waited for until then. */
    private static final Duration LONGEST_ACCEPTANCE =
            AcceptanceTimes.TIME_TO_ACCEPT.minus(AcceptanceTimes.LATEST_PROPOSAL);

    private static final int MAX_PROPOSALS = 5;

    /** An entry is on the heap as it arrives, and again as it is parsed. */
    private static final long ENTRY_WEIGHT = 2L * RunSupervisor.HEAP_WEIGHT;

    private static final int MEMORY_OVER_ENTRIES = 4;

    private final GroupCalls groups;
    private final MonotonicClock clock;
    private final EarlyRunCounter.Holders holders;
    private final Budget largeEntries;
    private final RecordRetention retention;
    private final Function<KeyHash, ShardId> shardOf;
    private final SlowHomes slowHomes;
    private final Standstills standstills;
    private final Map<ShardId, Stamp> stamps = new ConcurrentHashMap<>();

    HomeClient(GroupCalls groups) {
        this(groups, RecordRetention.DEFAULT, _ -> new ShardId(1));
    }

    /** With no limit on memory. */
    public HomeClient(GroupCalls groups, RecordRetention retention, Function<KeyHash, ShardId> shardOf) {
        this(groups, retention, shardOf, new Budget("unlimited", Integer.MAX_VALUE));
    }

    /**
     * @param shardOf may be out of date, which only costs a send a second command
     * @param memory large entries that are on their way here may take a part of it
     */
    public HomeClient(GroupCalls groups, RecordRetention retention, Function<KeyHash, ShardId> shardOf, Budget memory) {
        this(groups, retention, shardOf, memory, MonotonicClock.SYSTEM, EarlyRunCounter.Holders.NONE);
    }

    public HomeClient(
            GroupCalls groups,
            RecordRetention retention,
            Function<KeyHash, ShardId> shardOf,
            Budget memory,
            MonotonicClock clock,
            EarlyRunCounter.Holders holders) {
        this.clock = clock;
        this.holders = holders;
        largeEntries = memory.part("large entries", memory.capacityBytes() / MEMORY_OVER_ENTRIES);
        this.shardOf = shardOf;
        this.groups = groups;
        this.retention = retention;
        slowHomes = new SlowHomes(this, shardOf);
        standstills = new Standstills(clock);
    }

    public Standstills standstills() {
        return standstills;
    }

    /** A send that has waited in this node's socket may have been sent again elsewhere, and have run there and been forgotten since. */
    public void requireNoLongStandstill() throws HomeUnreachable {
        if (hasStoodStillForLong()) {
            throw new HomeUnreachable(
                    false,
                    new NotApplied("this node has just stood still for longer than records are kept; try again"));
        }
    }

    public boolean hasStoodStillForLong() {
        return standstills.longestWait().compareTo(retention.length()) >= 0;
    }

    SlowHomes slowHomes() {
        return slowHomes;
    }

    MonotonicClock clock() {
        return clock;
    }

    public EarlyRunCounter earlyRuns() {
        return new EarlyRunCounter(this, holders);
    }

    public RecordRetention retention() {
        return retention;
    }

    /** How long a command should be expected to take in the slowest of these keys' shards. */
    public Duration commandTime(Collection<KeyHash> keys) {
        return keys.stream()
                .map(groups::commandTime)
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
    }

    /** For a step at these keys' shards. It comes sooner than {@code latest} only if they are silent for longer than {@code patience}. */
    public Deadline stepDeadline(Collection<KeyHash> keys, Duration patience, Deadline latest) {
        return CommitStepTimeout.deadline(latest, patience, () -> commandTime(keys));
    }

    /** The same for a step that somebody has to take, however late it is. */
    public Deadline stepDeadline(Collection<KeyHash> keys) {
        return stepDeadline(keys, CALL_PATIENCE, Deadline.after(clock, InvocationDeadline.PROMISED_ANSWER));
    }

    public Optional<Entry> find(String id) throws HomeUnreachable {
        return find(id, CALL_PATIENCE);
    }

    /** For a caller that may have less time. */
    public Optional<Entry> find(String id, Duration timeLeft) throws HomeUnreachable {
        Deadline deadline = Deadline.after(timeLeft).atMost(CALL_PATIENCE);
        try {
            return entryWithin(id, ask(id, InvocationLedger.SMALL_ENTRY_BYTES, deadline), deadline);
        } catch (NotApplied e) {
            throw new HomeUnreachable(false, e);
        }
    }

    /** The id may name a later invocation by now, which this does not return. */
    public Optional<Entry> findUnfinished(String id, InvocationNumber number) throws HomeUnreachable {
        return find(id).filter(entry ->
                !entry.hasEnding() && InvocationNumber.of(entry).equals(number));
    }

    /** If the entry was withheld, makes room for it and asks again. It may have grown by then. */
    private Optional<Entry> entryWithin(String id, Verdict first, Deadline deadline) throws NotApplied {
        Verdict verdict = first;
        while (verdict.getWithheldBytes() > 0) {
            int bytes = verdict.getWithheldBytes() + InvocationLedger.SMALL_ENTRY_BYTES;
            try (var _ = largeEntries
                    .take(Math.min(ENTRY_WEIGHT * bytes, largeEntries.capacityBytes()), deadline)
                    .orElseThrow(() -> new NotApplied("this node has no memory for the record"))) {
                verdict = ask(id, bytes, deadline);
            }
        }
        return entryOf(verdict);
    }

    private Verdict ask(String id, int mostBytes, Deadline deadline) throws NotApplied {
        return verdict(
                groups.query(InvocationIds.homeOf(id), HomeMachine.ID, HomeMachine.queryFor(id, mostBytes), deadline));
    }

    /** Whether the key's shard has a majority. Every shard is a home, and can say that no invocation has an empty id. */
    public boolean answers(KeyHash key, Duration patience) {
        try {
            groups.query(key, HomeMachine.ID, ByteString.EMPTY, Deadline.after(patience));
            return true;
        } catch (NotApplied _) {
            return false;
        }
    }

    /**
     * The hashes of the modules that unfinished invocations run, from every home in turn. Each home says where its keys
     * end, so none is missed even if the map has not heard of a split.
     *
     * @param fence names a fence that each home sets before it answers, unless it has. From then on it accepts no command
     *     that was made before
     * @param others machines that may take a module over from an invocation that has been accepted, and answer the same query
     */
    public Set<String> modulesInUse(ClusterMap map, long fence, MachineId... others) throws HomeUnreachable {
        Set<String> hashes = new HashSet<>();
        long last = Long.MAX_VALUE;
        do {
            var first = new KeyHash(last + 1);
            ModulesInUse answer = modulesInUseAt(first, HomeMachine.ID);
            if (answer.getLastFence() != fence) {
                commit(first, Command.newBuilder().setFence(fence), Deadline.after(clock, CENSUS_PATIENCE));
                answer = modulesInUseAt(first, HomeMachine.ID);
            }

            hashes.addAll(answer.getHashesList());

            // A shard that has never split does not know its range, but then the map does.
            last = Math.min(answer.getLastKeyHash(), map.rangeAround(first).last());
            for (MachineId other : others) {
                ModulesInUse more = modulesInUseAt(first, other);
                hashes.addAll(more.getHashesList());
                last = Math.min(last, more.getLastKeyHash());
            }
        } while (last < Long.MAX_VALUE);
        return hashes;
    }

    private ModulesInUse modulesInUseAt(KeyHash home, MachineId machine) throws HomeUnreachable {
        try {
            return LedgerTable.parse(
                    ModulesInUse.parser(),
                    groups.query(home, machine, HomeMachine.MODULES_IN_USE, Deadline.after(CENSUS_PATIENCE)));
        } catch (NotApplied e) {
            throw new HomeUnreachable(false, e);
        }
    }

    /** The last that this node has had from the id's home. */
    Stamp stampFor(String id) {
        return stamps.getOrDefault(shardOf.apply(InvocationIds.homeOf(id)), Stamp.getDefaultInstance());
    }

    EarlyRun earlyRunOf(Request request) {
        return EarlyRun.newBuilder()
                .setId(request.getId())
                .setSeed(request.getSeed())
                .setPeriodsKept(retention.periodsKept())
                .build();
    }

    /** Call it before a run whose note is only in memory gets a copy. */
    public void logEarlyRun(Request request, Duration timeLeft) throws HomeUnreachable {
        var _ = beginEarlyRun(earlyRunOf(request), timeLeft);
    }

    /** Returns whether the log has the note of this run, and of no other. */
    boolean beginEarlyRun(EarlyRun run, Duration timeLeft) throws HomeUnreachable {
        Command.Builder begin = Command.newBuilder().setBeginEarlyRun(run);
        return commit(InvocationIds.homeOf(run.getId()), begin, Deadline.after(clock, timeLeft))
                .getGranted();
    }

    /** Takes the run's note out of the log, if it is there. Returns the id's entry, as {@link #find} does. */
    Optional<Entry> endEarlyRun(EarlyRun run, boolean mayBeOnItsWay) throws HomeUnreachable {
        String id = run.getId();
        Deadline deadline = Deadline.after(clock, CALL_PATIENCE);
        try {
            Verdict found = ask(id, InvocationLedger.SMALL_ENTRY_BYTES, deadline);
            if (mayBeOnItsWay || found.getHasEarlyRun()) {
                found = commit(InvocationIds.homeOf(id), Command.newBuilder().setEndEarlyRun(run), deadline);
            }
            return entryWithin(id, found, deadline);
        } catch (HomeUnreachable e) {
            throw e.beforeAcceptance();
        } catch (NotApplied e) {
            throw new HomeUnreachable(false, e);
        }
    }

    /** Granted if this very send was accepted. The verdict holds the id's entry, unless the stamp is stale. */
    Verdict accept(Request request, FirstStep first, Stamp stamp) throws HomeUnreachable {
        var accept =
                Command.Accept.newBuilder().setRequest(request).setFirst(first).setStamp(stamp);
        // The largest ending fits in a command only without its request. Its attempt then commits it next.
        if (Command.newBuilder().setAccept(accept).build().getSerializedSize() > GroupCalls.MAX_COMMAND_BYTES) {
            accept.clearFirst();
        }
        KeyHash home = InvocationIds.homeOf(request.getId());
        try {
            Verdict verdict = commit(
                    home,
                    Command.newBuilder().setAccept(accept),
                    stepDeadline(List.of(home), CALL_PATIENCE, Deadline.after(clock, LONGEST_ACCEPTANCE)));
            stamps.put(shardOf.apply(home), verdict.getStamp());
            return verdict.getWithheldBytes() == 0 ? verdict : withItsEntry(request.getId(), verdict);
        } catch (HomeUnreachable e) {
            if (e.mayApply() || !e.isForLackOfRoom()) {
                throw e;
            }
            // Joining an invocation that an earlier send made takes no room.
            return Verdict.newBuilder()
                    .setEntry(find(request.getId()).orElseThrow(() -> e))
                    .build();
        }
    }

    /** The id is known to have been accepted, so a failure must not pass for a refusal. */
    private Verdict withItsEntry(String id, Verdict joined) throws HomeUnreachable {
        try {
            Entry entry = entryWithin(id, joined, Deadline.after(CALL_PATIENCE))
                    .orElseThrow(() -> new NotApplied("its record has just expired"));
            return joined.toBuilder().clearWithheldBytes().setEntry(entry).build();
        } catch (NotApplied e) {
            throw new HomeUnreachable(true, e);
        }
    }

    /** Sends a command that is safe to repeat. If the invocation has ended, the verdict on a step of its commit holds the entry. */
    public Verdict propose(InvocationNumber number, Command.Builder command) throws HomeUnreachable {
        return commit(number, command, stepDeadline(List.of(number.home())));
    }

    /** Granted if the transaction is committed. */
    public Verdict decide(Transaction transaction, Ending ending) throws HomeUnreachable {
        var decide = Command.Decide.newBuilder().setRound(transaction.number()).setEnding(ending);
        return propose(numberOf(transaction), Command.newBuilder().setDecide(decide));
    }

    /** @param isBarred must be set for a direct transaction, and only if its write can never apply */
    public Verdict abort(Transaction transaction, boolean isBarred, Optional<ObjectName> contested)
            throws HomeUnreachable {
        var abort = Command.Abort.newBuilder().setRound(transaction.number()).setIsBarred(isBarred);
        contested.ifPresent(name -> abort.setContestedKey(name.toString()));
        return propose(numberOf(transaction), Command.newBuilder().setAbort(abort));
    }

    Verdict abortIfOpen(Transaction transaction, Deadline deadline) throws HomeUnreachable {
        var abort = Command.Abort.newBuilder().setRound(transaction.number());
        return commit(numberOf(transaction), Command.newBuilder().setAbort(abort), deadline);
    }

    TransactionDecider.State stateOf(Transaction transaction, Deadline deadline) throws HomeUnreachable {
        try {
            return TransactionDecider.State.valueOf(
                    groups.query(transaction.home(), HomeMachine.ID, HomeMachine.queryFor(transaction), deadline)
                            .toStringUtf8());
        } catch (NotApplied e) {
            throw new HomeUnreachable(false, e);
        }
    }

    /** Call it only once the transaction has been applied to every one of its keys. */
    public Verdict finish(Transaction transaction, CommitRound planned, Map<ObjectName, WriteResult.Written> writes)
            throws HomeUnreachable {
        return propose(numberOf(transaction), finishing(transaction, planned, writes));
    }

    /** The same, in home's next entry. If that fails, home finishes the transaction itself. */
    public void finishAlong(Transaction transaction, CommitRound planned, Map<ObjectName, WriteResult.Written> writes) {
        Command finish = addressed(numberOf(transaction), finishing(transaction, planned, writes))
                .build();
        try {
            var _ = groups.proposeAlong(
                    transaction.home(), HomeMachine.ID, finish.toByteString(), Deadline.after(clock, CALL_PATIENCE));
        } catch (NotApplied | OutcomeUnknown _) {
            // It notices that the attempt is quiet.
        }
    }

    /** Has home make an entry now, for a Finish that waits for one, or to be timed. */
    void hurry(String id, Deadline deadline) throws HomeUnreachable {
        var _ = commit(InvocationIds.homeOf(id), Command.newBuilder().setHurry(true), deadline);
    }

    private static Command.Builder finishing(
            Transaction transaction, CommitRound planned, Map<ObjectName, WriteResult.Written> writes) {
        var finish = Command.Finish.newBuilder().setRound(transaction.number());
        for (ObjectName name : CommitLedger.namesOf(planned)) {
            WriteResult.Written written = writes.getOrDefault(name, new WriteResult.Written(0, 0, ""));
            finish.addVersions(written.version()).addSizes(written.size());
        }
        return Command.newBuilder().setFinish(finish);
    }

    Verdict giveUp(InvocationNumber number, Command.End.Builder failure) throws HomeUnreachable {
        return propose(number, Command.newBuilder().setEnd(failure));
    }

    public Verdict noteLostWrites(InvocationNumber number, Command.LostWrites.Builder loss) throws HomeUnreachable {
        return propose(number, Command.newBuilder().setLostWrites(loss));
    }

    public void restore(Command.Restore restore) throws HomeUnreachable {
        KeyHash home = InvocationNumber.of(LedgerTable.parse(Entry.parser(), restore.getLabel()))
                .home();
        var _ = commit(home, Command.newBuilder().setRestore(restore));
    }

    public void endSurvey(ShardId home, int revival, Optional<Command.MissingReceipts> missing) throws HomeUnreachable {
        Command.Builder end = Command.newBuilder().setEndSurvey(revival);
        missing.ifPresent(end::setMissingReceipts);
        boolean hasMore = true;
        while (hasMore) {
            hasMore = commit(home, end).getGranted();
        }
    }

    public void noteAudit(ShardId home, long revivals) throws HomeUnreachable {
        var _ = commit(home, Command.newBuilder().setAuditedRevivals(revivals));
    }

    /** Whether the home says that its index of failures has every call that has lost writes in this map's revivals. */
    public boolean isAudited(ShardId home, ClusterMap map, Deadline deadline) {
        try {
            ByteString counters = groups.query(home, HomeMachine.ID, HomeMachine.COUNTERS, deadline);
            return LedgerTable.parse(Counters.parser(), counters).getAuditedRevivals() >= RevivalLedger.revivalsIn(map);
        } catch (NotApplied _) {
            return false;
        }
    }

    private static InvocationNumber numberOf(Transaction transaction) {
        return new InvocationNumber(transaction.home(), transaction.series(), transaction.sequence());
    }

    public static Blocked blockedAt(ObjectName name) {
        return Blocked.newBuilder()
                .setName(name.toString())
                .setKeyHash(name.hash().value())
                .build();
    }

    /** What a call has to wait for, if it failed at the row of another commit or at an index. */
    public static Optional<Blocked> blockedAtAnotherShard(StoreException failure) {
        return OtherShardSilent.behind(failure)
                .map(silent -> Blocked.newBuilder()
                        .setName(silent.holding())
                        .setKeyHash(silent.shard().value())
                        .build());
    }

    /** Granted unless the invocation has ended, or has a transaction that may have taken effect. */
    public Verdict retry(InvocationNumber number, int attempt, int excused, Instant bootedAt) throws HomeUnreachable {
        var retry = Command.Retry.newBuilder()
                .setSequence(number.sequence())
                .setAttempt(attempt)
                .setExcused(excused)
                .setBootMillis(bootedAt.toEpochMilli());
        return propose(number, Command.newBuilder().setRetry(retry));
    }

    /** Tells home where an attempt stopped, so that it starts no other until that shard answers. */
    public void block(InvocationNumber number, Blocked blocked) throws HomeUnreachable {
        var block = Command.Block.newBuilder().setSequence(number.sequence()).setBlocked(blocked);
        var _ = propose(number, Command.newBuilder().setBlock(block));
    }

    /** Home takes as many as fit into one entry of its log, the lowest first. */
    void age(ShardId home, Map<Long, Long> millisBySequence, boolean isReset) throws HomeUnreachable {
        List<Long> left = millisBySequence.keySet().stream().sorted().toList();
        while (!left.isEmpty()) {
            var age = Command.Age.newBuilder().setIsReset(isReset);
            left.forEach(sequence -> age.putMillisBySequence(sequence, millisBySequence.getOrDefault(sequence, 0L)));
            left = left.subList(
                    left.size() - commit(home, Command.newBuilder().setAge(age)).getLeft(), left.size());
        }
    }

    /** Returns whether there were more entries to drop or to index than it could at once. */
    boolean expire(ShardId home, long period) throws HomeUnreachable {
        var expire = Command.Expire.newBuilder().setPeriod(period).setPeriodsKept(retention.periodsKept());
        return commit(home, Command.newBuilder().setExpire(expire)).getGranted();
    }

    private Verdict commit(InvocationNumber number, Command.Builder command, Deadline deadline) throws HomeUnreachable {
        return commit(number.home(), addressed(number, command), deadline);
    }

    private static Command.Builder addressed(InvocationNumber number, Command.Builder command) {
        command.getAddresseeBuilder().setSeries(number.series()).setSequence(number.sequence());
        return command;
    }

    private Verdict commit(GroupRecipient home, Command.Builder command) throws HomeUnreachable {
        return commit(home, command, Deadline.after(clock, CALL_PATIENCE));
    }

    private Verdict commit(GroupRecipient home, Command.Builder command, Deadline deadline) throws HomeUnreachable {
        ByteString bytes = command.build().toByteString();

        for (int proposal = 1; ; proposal++) {
            try {
                return verdict(groups.propose(home, HomeMachine.ID, bytes, deadline));
            } catch (NotApplied e) {
                throw new HomeUnreachable(proposal > 1, e);
            } catch (OutcomeUnknown e) {
                if (proposal == MAX_PROPOSALS || deadline.hasPassed()) {
                    throw new HomeUnreachable(true, e);
                }
            }
        }
    }

    private static Verdict verdict(ByteString bytes) throws NotApplied {
        Verdict verdict = LedgerTable.parse(Verdict.parser(), bytes);
        if (verdict.getAwaitsSurvey()) {
            throw new NotApplied("it was revived, and must first hear from every shard what earlier calls wrote");
        }
        return verdict;
    }

    private static Optional<Entry> entryOf(Verdict verdict) {
        return verdict.hasEntry() ? Optional.of(verdict.getEntry()) : Optional.empty();
    }
}
