package dev.driftwood.invocation.trigger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.invocation.home.v37.V37HomeMachine;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.outbox.OutboxMachine;
import dev.driftwood.store.shard.KeyEvents;
import dev.driftwood.store.shard.ObjectMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;

/** The real machines of the store, the outbox and the home, with tables in memory standing for each shard's log. */
public final class SimulatedShards {
    public static final ReplicatedMachine OBJECTS = new ObjectMachine(new ObjectHeat(() -> 0));
    static final ReplicatedMachine OUTBOX = new OutboxMachine(KeyEvents::visitHeads);
    public static final ReplicatedMachine HOMES = new V37HomeMachine();
    public static final CommittedMembers ROSTER = new CommittedMembers(0, Set.of(new NodeId("s0", 1)), Set.of());

    public static final class Shard implements Replica {
        private final ShardId id;
        private final MemoryTable tables;
        private HashRange range;
        private long index;

        private Shard(ShardId id, MemoryTable tables, HashRange range) {
            this.id = id;
            this.tables = tables;
            this.range = range;
        }

        /** A replica that has stopped here, and goes on believing that it leads. */
        public Shard frozen() {
            return new Shard(id, tables.copy(), range);
        }

        /** From now on its commands are those that a node of format V37 logged. */
        public Shard fromV37() {
            tables.takeCommandsFrom(FormatVersion.V37);
            return this;
        }

        public Shard fromV40() {
            tables.takeCommandsFrom(FormatVersion.V40);
            return this;
        }

        public Shard upgraded() {
            tables.takeCommandsFrom(FormatVersion.current());
            return this;
        }

        public <T> T apply(ReplicatedMachine machine, MessageLite command, Parser<T> result) {
            index++;
            return parse(
                    result, machine.apply(command.toByteString(), new MachineTable(tables, machine.id()), context()));
        }

        public <T> T query(ReplicatedMachine machine, ByteString query, Parser<T> result) {
            return parse(result, machine.query(query, tables.of(machine.id()), context()));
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
            return 0;
        }

        @Override
        public ApplyContext context() {
            return new ApplyContext(id, index, ROSTER, range);
        }

        @Override
        public <T> T read(MachineId machine, BiFunction<TableView, ApplyContext, T> reader) {
            return reader.apply(tables.of(machine), context());
        }
    }

    /** One machine's table, from which the others of its shard can be reached. */
    private record MachineTable(MemoryTable all, MachineId machine) implements Table {
        @Override
        public void put(ByteString key, ByteString value) {
            all.of(machine).put(key, value);
        }

        @Override
        public void delete(ByteString key) {
            all.of(machine).delete(key);
        }

        @Override
        public boolean isEntryFull() {
            return all.isEntryFull();
        }

        @Override
        public FormatVersion commandFormat() {
            return all.commandFormat();
        }

        @Override
        public Table of(MachineId other) {
            return new MachineTable(all, other);
        }

        @Override
        public Optional<ByteString> get(ByteString key) {
            return all.of(machine).get(key);
        }

        @Override
        public Optional<Entry> floor(ByteString key) {
            return all.of(machine).floor(key);
        }

        @Override
        public Iterable<Entry> scan(ByteString from, ByteString to) {
            return all.of(machine).scan(from, to);
        }
    }

    private final List<Shard> shards =
            new ArrayList<>(List.of(new Shard(new ShardId(1), new MemoryTable(), HashRange.ALL)));

    private RecoveryEpoch epoch = new RecoveryEpoch(0);

    public List<Shard> all() {
        return List.copyOf(shards);
    }

    public Shard of(GroupRecipient to) {
        return shards.stream()
                .filter(shard -> to instanceof KeyHash key ? shard.range.contains(key) : shard.id.equals(to))
                .findAny()
                .orElseThrow();
    }

    /** Returns what takes the shard at this place back to its present state, as a revival from an old replica does. */
    public Runnable leaveAReplicaBehind(int place) {
        Shard behind = shards.get(place).frozen();
        return () -> {
            epoch = epoch.next(0);
            Shard revived = behind.frozen();
            revived.index = epoch.firstIndex();
            shards.set(place, revived);
        };
    }

    /** Revives the shard that has this hash from a copy of the shard that it was split from. */
    public void reviveHalf(KeyHash hash, Shard parent) {
        Shard half = of(hash);
        var revived = new Shard(half.id, parent.tables.copy(), half.range);
        epoch = epoch.next(0);
        revived.index = epoch.firstIndex();
        narrow(revived);
        shards.set(shards.indexOf(half), revived);
    }

    public void split(Shard parent) {
        var child = new Shard(new ShardId(shards.size() + 1), parent.tables.copy(), parent.range.upperHalf());
        parent.range = parent.range.lowerHalf();
        shards.add(child);
        for (Shard half : List.of(parent, child)) {
            half.index++;
            narrow(half);
        }
    }

    private static void narrow(Shard half) {
        List.of(OBJECTS, OUTBOX, HOMES)
                .forEach(machine -> machine.narrow(new MachineTable(half.tables, machine.id()), half.context()));
    }

    static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }
}
