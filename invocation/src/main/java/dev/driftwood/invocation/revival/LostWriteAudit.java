package dev.driftwood.invocation.revival;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.invocation.home.CommitLedger;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeMachine;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.home.RevivalLedger;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.Commits;
import dev.driftwood.store.commit.ReceiptSurvey;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Keeps a record from saying {@code succeeded} when a revival of another shard has lost some of its writes. After each revival, every
 * home's leader goes through its records, the newest first. A gateway does the same for one that it is about to show.
 *
 * <p><b>Why it accuses no write that is there.</b> It goes only by the word of the key's own shard, which notes the version numbers that a
 * revival made it jump over. The map decides only which writes are worth asking about.
 */
public final class LostWriteAudit implements PeriodicTask.Round {
    public static final Duration INTERVAL = Duration.ofSeconds(1);

    private static final Duration PATIENCE = Duration.ofSeconds(2);

    @FunctionalInterface
    public interface Shards {
        boolean isLostInARevival(ObjectName name, long version, Deadline deadline);
    }

    private final Supplier<List<Replica>> replicas;
    private final Supplier<ClusterMap> maps;
    private final Shards shards;
    private final Commits commits;
    private final HomeClient homes;
    private final MonotonicClock clock;

    /** @param committing the invocations that were in mid-commit, and so may yet end with versions that are lost */
    private record Pass(long revivals, List<Long> committing) {}

    /** The passes that wait only for those. Only {@link #run} uses it. */
    private final Map<GroupId, Pass> passes = new HashMap<>();

    public LostWriteAudit(
            Supplier<List<Replica>> replicas,
            Supplier<ClusterMap> maps,
            Shards shards,
            Commits commits,
            HomeClient homes,
            MonotonicClock clock) {
        this.replicas = replicas;
        this.maps = maps;
        this.shards = shards;
        this.commits = commits;
        this.homes = homes;
        this.clock = clock;
    }

    /**
     * The entry as it should be shown. It asks nobody unless a write is from before a revival.
     *
     * @throws StoreException if it says that it has succeeded, and a shard that may have lost one of its writes does not answer
     */
    public Entry checked(Entry entry) {
        try {
            return audit(entry);
        } catch (StoreException | HomeUnreachable silence) {
            if (entry.getEnding().hasFault()) {
                return entry;
            }
            throw new StoreException.Unavailable(
                    "a shard was revived, and it cannot be told now whether the call's writes are left", silence);
        }
    }

    @Override
    public void run() throws NotApplied, HomeUnreachable {
        long revivals = RevivalLedger.revivalsIn(maps.get());
        for (Replica replica : replicas.get()) {
            if (revivals > 0
                    && replica.group() instanceof ShardId home
                    && replica.isLeader()
                    && isDue(replica, revivals)
                    && goOnWithPass(replica, revivals)) {
                homes.noteAudit(home, revivals);
                passes.remove(home);
            }
        }
    }

    private static boolean isDue(Replica home, long revivals) throws NotApplied {
        return home.read(HomeMachine.ID, (table, context) -> {
            var entries = new LedgerTable(table);
            return entries.counters().getAuditedRevivals() != revivals && !entries.awaitsSurvey(context);
        });
    }

    /** Returns whether the pass is complete. */
    private boolean goOnWithPass(Replica home, long revivals) throws NotApplied, HomeUnreachable {
        Counters counters = home.read(HomeMachine.ID, (table, _) -> new LedgerTable(table).counters());
        Pass begun = passes.get(home.group());
        Iterator<Long> sequences = begun != null && begun.revivals() == revivals
                ? begun.committing().iterator()
                : LongStream.iterate(
                                counters.getNextSequence() - 1, next -> next >= counters.getOldest(), next -> next - 1)
                        .iterator();
        Optional<List<Long>> committing = auditAll(home, sequences);
        committing.ifPresent(left -> passes.put(home.group(), new Pass(revivals, left)));
        return committing.filter(List::isEmpty).isPresent();
    }

    /** Returns those that are in mid-commit, or nothing unless every shard has answered. One that does not is asked only once. */
    private Optional<List<Long>> auditAll(Replica home, Iterator<Long> sequences) throws NotApplied, HomeUnreachable {
        var silent = new HashSet<Set<ShardId>>();
        var committing = new ArrayList<Long>();
        while (sequences.hasNext()) {
            long sequence = sequences.next();
            Entry entry = home.read(HomeMachine.ID, (table, _) -> new LedgerTable(table).numbered(sequence))
                    .orElse(Entry.getDefaultInstance());
            if (CommitLedger.isBound(entry)) {
                committing.add(sequence);
            }
            Set<ShardId> asked = doubtfulWritesOf(entry).map(this::shardOf).collect(Collectors.toSet());
            try {
                if (!silent.contains(asked)) {
                    var _ = audit(entry);
                }
            } catch (StoreException _) {
                silent.add(asked);
            }
        }
        return silent.isEmpty() ? Optional.of(committing) : Optional.empty();
    }

    private Entry audit(Entry entry) throws HomeUnreachable {
        List<AppliedWrite> lost = doubtfulWritesOf(entry)
                .filter(write ->
                        shards.isLostInARevival(ObjectName.ofStored(write.getKey()), write.getVersion(), deadline()))
                .toList();
        if (lost.isEmpty()) {
            return entry;
        }
        var loss = Command.LostWrites.newBuilder();
        lost.forEach(write -> receiptFor(entry, write.getKey())
                .ifPresentOrElse(loss::addMadeAgain, () -> loss.addKeys(write.getKey())));
        Verdict verdict = homes.noteLostWrites(InvocationNumber.of(entry), loss);
        return verdict.hasEntry() ? verdict.getEntry() : entry;
    }

    /** A shard that has lost a version may have kept the staged row, and applied it again. */
    private Optional<AppliedWrite> receiptFor(Entry entry, String key) {
        long home = InvocationNumber.of(entry).home().value();
        // An entry that was itself made from receipts has a later number than they have.
        long sequence = entry.getWritesMade() == 0 ? entry.getSequence() : 0;
        var found = new AtomicReference<AppliedWrite>();
        var _ = commits.survey(
                new ReceiptSurvey(new HashRange(home, home), 0, entry.getSeries() + 1, sequence, this::deadline),
                KeyHash.of(key),
                (label, writes) -> {
                    if (LedgerTable.parse(Entry.parser(), label).getRequest().getSeed()
                            == entry.getRequest().getSeed()) {
                        writes.stream()
                                .filter(write -> write.name().equals(key))
                                .map(RevivedHomeSurvey::listed)
                                .forEach(found::set);
                    }
                });
        return Optional.ofNullable(found.get());
    }

    private Deadline deadline() {
        return Deadline.after(clock, PATIENCE);
    }

    /** Those whose shards have been revived since. */
    private Stream<AppliedWrite> doubtfulWritesOf(Entry entry) {
        return entry.getWritesList().stream()
                .filter(write -> maps.get()
                        .group(shardOf(write))
                        .map(shard -> RecoveryEpoch.of(shard.votersIndex()).firstIndex())
                        .filter(index -> write.getVersion() <= RecoveryEpoch.versionAt(index))
                        .isPresent());
    }

    private ShardId shardOf(AppliedWrite write) {
        return maps.get().shardFor(KeyHash.of(write.getKey()));
    }
}
