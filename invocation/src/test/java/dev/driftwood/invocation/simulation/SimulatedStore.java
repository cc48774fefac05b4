package dev.driftwood.invocation.simulation;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.PreparedWrite;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.WriteDeduplicator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Keys that hold nothing but their version, behind the real {@link WriteDeduplicator}. It notes every write that applies. */
final class SimulatedStore implements ObjectCalls {
    record Applied(String key, long version, String text, long at) {}

    private final Network network;
    private final Sabotage sabotage;
    private final Map<ShardId, MemoryTable> memories = new HashMap<>();
    private final Map<String, Long> versions = new HashMap<>();
    private final Map<String, Long> oldestKept = new HashMap<>();
    private final Map<String, List<Applied>> applied = new HashMap<>();

    private boolean isBucketGone;

    SimulatedStore(Network network, Sabotage sabotage) {
        this.network = network;
        this.sabotage = sabotage;
    }

    List<Applied> appliedBy(String id) {
        return List.copyOf(applied.getOrDefault(id, List.of()));
    }

    Set<String> writers() {
        return applied.keySet();
    }

    /** While it is gone, every write is rejected, though nodes still believe that the bucket exists. */
    void setBucketGone(boolean isGone) {
        isBucketGone = isGone;
    }

    @Override
    public boolean bucketExists(String bucket, Deadline deadline) {
        return true;
    }

    @Override
    public Optional<PreparedWrite> prepare(Mutation.Put put, Deadline deadline) {
        return Optional.of(
                new Prepared(ByteString.copyFromUtf8(put.name() + "\n").concat(put.bytes())));
    }

    private record Prepared(ByteString command) implements PreparedWrite {
        @Override
        public void noteCommitted() {}

        @Override
        public void close() {}
    }

    /** In the storm it is refused now and then, as when its upload went to members that have since changed. */
    OptionalLong applyPrepared(ByteString command) {
        String[] parts = command.toStringUtf8().split("\n", 2);
        var put = new Mutation.Put(
                ObjectName.parse(parts[0]), ByteString.copyFromUtf8(parts[1]), Metadata.NONE, Condition.ALWAYS);
        if (!network.loses() && apply(put) instanceof WriteResult.Written written) {
            return OptionalLong.of(written.version());
        }
        return sabotage == Sabotage.END_THOUGH_THE_FINAL_WRITE_WAS_REFUSED ? OptionalLong.of(1) : OptionalLong.empty();
    }

    Map<String, Long> versions() {
        return Map.copyOf(versions);
    }

    long overwrite(String key) {
        return versions.merge(key, 1L, Long::sum);
    }

    void split(ShardId parent, ShardId child) {
        if (sabotage != Sabotage.LEAVE_APPLIED_WRITES_BEHIND) {
            memories.put(child, memories.getOrDefault(parent, new MemoryTable()).copy());
        }
    }

    void collectReplacedVersions() {
        oldestKept.putAll(versions);
    }

    @Override
    public Optional<ObjectVersion> open(ObjectName name, Deadline deadline) {
        long lag = sabotage == Sabotage.ANSWER_FROM_AN_OLD_VERSION ? 1 : 0;
        return ask(
                name,
                () -> Optional.ofNullable(versions.get(name.toString()))
                        .map(version ->
                                new ObjectVersion(name, version - lag, Long.BYTES, "", Instant.EPOCH, Metadata.NONE)));
    }

    @Override
    public int read(ObjectName name, long version, long offset, ByteBuffer into, long since, Deadline deadline) {
        if (ask(name, () -> version < oldestKept.getOrDefault(name.toString(), 0L))) {
            throw new StoreException.VersionGone(name, version);
        }
        into.putLong(version);
        return Long.BYTES;
    }

    @Override
    public WriteResult write(Mutation mutation, WriteId id, long mark, Deadline deadline) {
        ObjectName name = mutation.name();
        return change(name, () -> WriteDeduplicator.apply(memory(name), id, mark, () -> apply(mutation)));
    }

    @Override
    public WriteResult settle(ObjectName name, WriteId id, long mark, Deadline deadline) {
        boolean bars = sabotage != Sabotage.SETTLE_WITHOUT_BARRING;
        return change(
                name,
                () -> WriteDeduplicator.settle(
                        bars ? memory(name) : memory(name).copy(), id, mark));
    }

    private WriteResult apply(Mutation mutation) {
        String key = mutation.name().toString();
        if (isBucketGone) {
            return new WriteResult.Rejected(WriteResult.Reason.NO_SUCH_BUCKET);
        }
        ByteString bytes;
        if (mutation instanceof Mutation.Put put) {
            if (put.condition() instanceof Condition.VersionIs(long wanted)
                    && wanted != versions.getOrDefault(key, 0L)) {
                return new WriteResult.ConditionFailed(true);
            }
            bytes = put.bytes();
        } else {
            bytes = ((Mutation.Append) mutation).bytes();
        }
        long version = overwrite(key);
        String text = bytes.toStringUtf8();
        applied.computeIfAbsent(text.substring(0, text.indexOf(' ')), _ -> new ArrayList<>())
                .add(new Applied(key, version, text, network.now()));
        return new WriteResult.Written(version, Long.BYTES, "");
    }

    private MemoryTable memory(ObjectName name) {
        return sabotage == Sabotage.FORGET_APPLIED_WRITES
                ? new MemoryTable()
                : memories.computeIfAbsent(network.shardOf(name.hash()), _ -> new MemoryTable());
    }

    private <T> T ask(ObjectName name, Supplier<T> read) {
        try {
            return network.ask(name.hash(), read);
        } catch (NotApplied e) {
            throw new StoreException.Unavailable("unreachable", e);
        }
    }

    private WriteResult change(ObjectName name, Supplier<WriteResult> apply) {
        try {
            return network.change(name.hash(), apply);
        } catch (NotApplied e) {
            throw new StoreException.Unavailable("unreachable", e);
        } catch (OutcomeUnknown e) {
            throw new StoreException.OutcomeUnknown("unconfirmed", e);
        }
    }

    @Override
    public boolean holdsHere(ObjectName name) {
        return false;
    }

    @Override
    public boolean isAtHand(ObjectName name, long version, long offset, int length) {
        return false;
    }

    @Override
    public boolean hasHere(ObjectName name, long version, long offset) {
        return false;
    }

    @Override
    public void readAhead(ObjectName name, long version, long offset, long length) {}

    @Override
    public void noteMissed(ObjectName name, long version, long offset, int length) {}

    @Override
    public long bytesOnTheWay(ObjectName name, long version) {
        return 0;
    }

    @Override
    public ObjectHeat heat() {
        return new ObjectHeat(() -> 0);
    }

    @Override
    public long cacheBytes() {
        return 0;
    }

    @Override
    public boolean prefetch(
            ObjectName name, long version, long offset, long length, long since, Optional<Duration> timeLeft) {
        return timeLeft.isEmpty() || !network.loses();
    }

    @Override
    public boolean isAHolderStalled(ObjectName name) {
        return false;
    }

    @Override
    public DiskLoad diskLoad() {
        return DiskLoad.IDLE;
    }

    @Override
    public Listing list(Listing.Request request, Deadline deadline) {
        throw new AssertionError("no simulated function lists");
    }

    @Override
    public Listing listSome(Listing.Request request, Predicate<KeyHash> isAsked, Deadline deadline) {
        throw new AssertionError("no simulated function lists");
    }

    @Override
    public List<Bucket> buckets(Deadline deadline) {
        throw new UnsupportedOperationException("no simulated function lists a folder");
    }
}
