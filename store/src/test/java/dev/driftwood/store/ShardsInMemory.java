package dev.driftwood.store;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.revival.Revival;
import dev.driftwood.replication.revival.RevivalPlan;
import dev.driftwood.store.catalog.CatalogMachine;
import dev.driftwood.store.index.IndexMachine;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Many shards around the real machines, all led by one node, which a test can split, take down and revive. Thread-safe. */
public final class ShardsInMemory implements Groups {
    public static final NodeId HOLDER = new NodeId("s0", 0);

    private static final CommittedMembers ROSTER = new CommittedMembers(1, Set.of(HOLDER), Set.of());

    /** Runs before each command, and may hold it up or throw. */
    public interface Interceptor {
        void before(GroupRecipient to, MachineId machine, ByteString command);
    }

    public final AtomicInteger calls = new AtomicInteger();
    public final Set<GroupId> down = ConcurrentHashMap.newKeySet();
    public final Set<GroupId> reached = ConcurrentHashMap.newKeySet();
    public volatile long wastedBytesOfEachTable;
    public volatile Interceptor interceptor = (_, _, _) -> {};

    private final Map<MachineId, ReplicatedMachine> machines = new ConcurrentHashMap<>();
    private final Group mapsGroup = new Group(GroupId.MAP, HashRange.ALL, new MemoryTable());
    private final List<Group> shards = new CopyOnWriteArrayList<>();
    private RecoveryEpoch lastEra = new RecoveryEpoch(0);
    private long epoch;

    /** @param maxRangeBytes above which the ranges of indexes split */
    public ShardsInMemory(int count, int maxRangeBytes) {
        register(new IndexMachine(maxRangeBytes));
        shards.add(new Group(new ShardId(1), HashRange.ALL, new MemoryTable()));
        while (shards.size() < count) {
            splitAll();
        }
    }

    public synchronized ClusterMap map(Member holder) {
        List<NodeId> voters = List.of(HOLDER);
        return new ClusterMap(
                1,
                ++epoch,
                List.of(holder),
                shards.stream()
                        .map(shard -> new Shard((ShardId) shard.id, shard.range.first()))
                        .toList(),
                replicas().stream()
                        .map(group -> new GroupPlacement(
                                group.group(), false, voters, group.context().index(), List.of(), voters, HOLDER))
                        .toList());
    }

    public synchronized void splitAll() {
        for (Group lower : List.copyOf(shards)) {
            var upper = new Group(new ShardId(shards.size() + 1), lower.range.upperHalf(), lower.tables.copy());
            lower.range = lower.range.lowerHalf();
            shards.add(upper);
            List.of(lower, upper)
                    .forEach(half ->
                            machines.forEach((id, machine) -> machine.narrow(half.tables.of(id), half.context())));
        }
    }

    /** Revives every shard from a copy that has its objects, and none of its rows of indexes. */
    public synchronized void reviveWithoutIndexes() {
        lastEra = lastEra.next(0);
        for (Group shard : shards) {
            MemoryTable table = shard.tables.of(IndexMachine.ID);
            table.scan(ByteString.EMPTY, ByteString.EMPTY).forEach(row -> table.delete(row.key()));
            shard.era = lastEra;
        }
    }

    public synchronized GroupId shardOf(GroupRecipient to) {
        return find(to).id;
    }

    /** In all copies of all indexes, and their directories. */
    public synchronized long indexRowsThatContain(String text) {
        return shards.stream()
                .flatMap(shard -> StreamSupport.stream(
                        shard.tables
                                .of(IndexMachine.ID)
                                .scan(ByteString.EMPTY, ByteString.EMPTY)
                                .spliterator(),
                        false))
                .filter(row -> row.key().toStringUtf8().contains(text))
                .count();
    }

    @Override
    public void register(ReplicatedMachine machine) {
        machines.putIfAbsent(machine.id(), machine);
    }

    @Override
    public ByteString propose(GroupRecipient to, MachineId id, ByteString command, Deadline deadline)
            throws NotApplied {
        interceptor.before(to, id, command);
        return apply(to, id, command);
    }

    public synchronized ByteString apply(GroupRecipient to, MachineId id, ByteString command) throws NotApplied {
        Group group = reach(to, id);
        return Objects.requireNonNull(machines.get(id)).apply(command, group.tables.of(id), group.context());
    }

    @Override
    public synchronized ByteString query(GroupRecipient to, MachineId id, ByteString query, Deadline deadline)
            throws NotApplied {
        Group group = reach(to, id);
        return Objects.requireNonNull(machines.get(id)).query(query, group.tables.of(id), group.context());
    }

    private Group reach(GroupRecipient to, MachineId id) throws NotApplied {
        calls.addAndGet(id.equals(CatalogMachine.ID) ? 0 : 1);
        if (down.contains(find(to).id)) {
            throw new NotApplied("it is down");
        }
        reached.add(find(to).id);
        return find(to);
    }

    private Group find(GroupRecipient to) {
        return shards.stream()
                .filter(shard -> to instanceof KeyHash hash ? shard.range.contains(hash) : shard.id.equals(to))
                .findAny()
                .orElse(mapsGroup);
    }

    @Override
    public List<Replica> replicas() {
        return Stream.<Replica>concat(Stream.of(mapsGroup), shards.stream()).toList();
    }

    @Override
    public Optional<Replica> replica(GroupId group) {
        return Optional.of(find(group));
    }

    @Override
    public Optional<NodeId> leader(GroupId group) {
        return Optional.of(HOLDER);
    }

    @Override
    public Optional<NodeId> askForLeader(GroupId group, Deadline deadline) {
        return leader(group);
    }

    @Override
    public Set<NodeId> banned() {
        return Set.of();
    }

    @Override
    public void promoteWhen(Predicate<Replica> condition) {}

    @Override
    public void onApplied(Consumer<Replica> listener) {
        throw new UnsupportedOperationException("the store polls");
    }

    @Override
    public RevivalPlan revive(Revival.Request request, Deadline deadline) {
        throw new UnsupportedOperationException("the store never asks for that");
    }

    @Override
    public void split(ShardId shard, Deadline deadline) {
        throw new UnsupportedOperationException("the store never asks for one");
    }

    private final class Group implements Replica {
        private final GroupId id;
        private final MemoryTable tables;
        private volatile HashRange range;
        private volatile RecoveryEpoch era = new RecoveryEpoch(0);

        Group(GroupId id, HashRange range, MemoryTable tables) {
            this.id = id;
            this.range = range;
            this.tables = tables;
        }

        @Override
        public GroupId group() {
            return id;
        }

        @Override
        public boolean isLeader() {
            return true;
        }

        @Override
        public long term() {
            return 1;
        }

        @Override
        public long wastedTableBytes() {
            return wastedBytesOfEachTable;
        }

        @Override
        public ApplyContext context() {
            return new ApplyContext(id, era.firstIndex(), ROSTER, range);
        }

        @Override
        public <T> T read(MachineId machine, BiFunction<TableView, ApplyContext, T> reader) {
            synchronized (ShardsInMemory.this) {
                return reader.apply(tables.of(machine), context());
            }
        }
    }
}
