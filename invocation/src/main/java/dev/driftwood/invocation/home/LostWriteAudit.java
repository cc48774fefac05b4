package dev.driftwood.invocation.home;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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

    static final Fault FAULT = Fault.newBuilder()
            .setCode("writes_lost")
            .setMessage("It had succeeded, but a revival has lost some of its writes. Those that are listed are left.")
            .build();

    private static final Duration PATIENCE = Duration.ofSeconds(2);

    @FunctionalInterface
    public interface Shards {
        boolean isLostInARevival(ObjectName name, long version, Deadline deadline);
    }

    private final Supplier<List<Replica>> replicas;
    private final Supplier<ClusterMap> maps;
    private final Shards shards;
    private final HomeClient homes;
    private final MonotonicClock clock;

    /** For each home, the revivals that the map knew of at its last whole pass, added up. Only {@link #run} uses it. */
    private final Map<GroupId, Long> audited = new HashMap<>();

    public LostWriteAudit(
            Supplier<List<Replica>> replicas,
            Supplier<ClusterMap> maps,
            Shards shards,
            HomeClient homes,
            MonotonicClock clock) {
        this.replicas = replicas;
        this.maps = maps;
        this.shards = shards;
        this.homes = homes;
        this.clock = clock;
    }

    /** The entry as it should be shown, as far as the shards answer. It asks nobody unless a write is from before a revival. */
    public Entry checked(Entry entry) {
        try {
            return audit(entry);
        } catch (StoreException | HomeUnreachable _) {
            return entry;
        }
    }

    @Override
    public void run() throws NotApplied, HomeUnreachable {
        long revivals = maps.get().groups().stream()
                .mapToLong(group -> RecoveryEpoch.of(group.votersIndex()).revival())
                .sum();
        for (Replica home : replicas.get()) {
            if (audited.getOrDefault(home.group(), 0L) != revivals && home.isLeader() && auditAll(home)) {
                audited.put(home.group(), revivals);
            }
        }
    }

    /** Returns whether every shard has answered. One that does not is asked only once in a pass. */
    private boolean auditAll(Replica home) throws NotApplied, HomeUnreachable {
        Counters counters = home.read(HomeMachine.ID, (table, _) -> new LedgerTable(table).counters());
        var silent = new HashSet<Set<ShardId>>();
        for (long next = counters.getNextSequence(); next > counters.getOldest(); next--) {
            long sequence = next - 1;
            Entry entry = home.read(HomeMachine.ID, (table, _) -> new LedgerTable(table).numbered(sequence))
                    .orElse(Entry.getDefaultInstance());
            Set<ShardId> asked = doubtfulWritesOf(entry).map(this::shardOf).collect(Collectors.toSet());
            try {
                if (!silent.contains(asked)) {
                    var _ = audit(entry);
                }
            } catch (StoreException _) {
                silent.add(asked);
            }
        }
        return silent.isEmpty();
    }

    private Entry audit(Entry entry) throws HomeUnreachable {
        List<String> lost = doubtfulWritesOf(entry)
                .filter(write -> shards.isLostInARevival(
                        ObjectName.parse(write.getKey()), write.getVersion(), Deadline.after(clock, PATIENCE)))
                .map(AppliedWrite::getKey)
                .toList();
        if (lost.isEmpty()) {
            return entry;
        }
        Verdict verdict = homes.noteLostWrites(InvocationNumber.of(entry), lost);
        return verdict.hasEntry() ? verdict.getEntry() : entry;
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
