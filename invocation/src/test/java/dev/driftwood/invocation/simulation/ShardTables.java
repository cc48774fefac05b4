package dev.driftwood.invocation.simulation;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.home.HomeMachine;
import dev.driftwood.invocation.workflow.WorkflowMachine;
import dev.driftwood.invocation.workflow.WorkflowSteps;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.shard.RowDecoder;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Cramped;
import dev.driftwood.store.wire.KeyRows;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Tick;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The real {@link HomeMachine} and {@link ObjectMachine}, with one table standing for each shard's log. */
final class ShardTables {
    private static final Duration KEEP_REPLACED = Duration.ofMillis(1);

    private static final class Shard {
        final MemoryTable homes;
        ApplyContext context;

        /** As of the last command, if anybody has asked since. */
        @Nullable
        MemoryTable copy;

        Shard(ShardId id, MemoryTable homes) {
            this.homes = homes;
            context = new ApplyContext(id, 0, CommittedMembers.UNKNOWN, HashRange.ALL);
        }

        MemoryTable objects() {
            return homes.of(ObjectMachine.ID);
        }

        void advance(HashRange range) {
            context = new ApplyContext(context.group(), context.index() + 1, context.roster(), range);
            copy = null;
        }
    }

    private final HomeMachine homeMachine = new HomeMachine(WorkflowSteps::new);
    private final ObjectMachine objectMachine = new ObjectMachine(new ObjectHeat(() -> 0));
    private final Map<ShardId, Shard> shards = new LinkedHashMap<>();
    private final Map<String, KeyHash> watched = new LinkedHashMap<>();
    private final Network network;
    private final ObjectHistory history;
    private final Sabotage sabotage;

    ShardTables(Network network, ObjectHistory history, Sabotage sabotage) {
        this.network = network;
        this.history = history;
        this.sabotage = sabotage;
    }

    /** From now on, each version of the key joins the history. */
    void watch(String key) {
        watched.put(key, KeyHash.of(key));
    }

    void create(String key) {
        ShardId id = network.shardOf(KeyHash.of(key));
        var _ = apply(
                Command.newBuilder().setWrite(newPlainPut(key)).build(),
                shard(id).objects(),
                shard(id).context);
        noteVersion(key, view(id));
        watch(key);
    }

    Write.Builder newPlainPut(String key) {
        var put = new Mutation.Put(
                ObjectName.parse(key), ByteString.copyFromUtf8(history.newPlainPut()), Metadata.NONE, Condition.ALWAYS);
        return WriteCommands.write(put, Instant.EPOCH)
                .setTicket(Ticket.newBuilder().setNonce(2L * history.plainPuts().size()));
    }

    Applied applyToObjects(ShardId id, Command command) {
        return inOneEntry(
                id,
                (homes, context) -> StoreSabotage.apply(
                        sabotage, command, homes.of(ObjectMachine.ID), (each, table) -> apply(each, table, context)));
    }

    ByteString applyToHomes(ShardId id, ByteString command) {
        return inOneEntry(id, (homes, context) -> homeMachine.apply(command, homes, context));
    }

    <T> T inOneEntry(ShardId id, BiFunction<MemoryTable, ApplyContext, T> work) {
        Shard shard = shard(id);
        shard.advance(shard.context.range());
        T result = work.apply(shard.homes, shard.context);
        StoreSabotage.afterEntry(
                sabotage, shard.objects(), view(id), command -> apply(command, shard.objects(), shard.context));
        watched.forEach((key, hash) -> {
            if (network.shardOf(hash).equals(id)) {
                noteVersion(key, view(id));
            }
        });
        return result;
    }

    ByteString queryHomes(ShardId id, ByteString query) {
        return homeMachine.query(query, shard(id).homes, shard(id).context);
    }

    <T> T read(ShardId id, MachineId machine, BiFunction<MemoryTable, ApplyContext, T> reader) {
        return reader.apply(shard(id).homes.of(machine), shard(id).context);
    }

    ShardView view(ShardId id) {
        Shard shard = shard(id);
        return new ShardView(shard.objects(), shard.context.range(), RecoveryEpoch.of(0));
    }

    /** As it is in its shard at this moment, with its rows unresolved. */
    Located head(ObjectName name) {
        return view(network.shardOf(name.hash())).locate(WriteCommands.locateHead(name));
    }

    /** The rows and reservations of all shards. */
    List<KeyRows> stagedKeys() {
        return shards.keySet().stream()
                .flatMap(id -> view(id).stagedKeys().stream())
                .toList();
    }

    void split(ShardId parent, ShardId child) {
        shards.put(child, new Shard(child, shard(parent).homes.copy()));
        for (ShardId id : List.of(parent, child)) {
            Shard half = shard(id);
            half.advance(network.rangeOf(id));
            homeMachine.narrow(half.homes, half.context);
            objectMachine.narrow(half.objects(), half.context);
            new WorkflowMachine().narrow(half.homes.of(WorkflowMachine.ID), half.context);
        }
        StoreSabotage.afterSplit(
                sabotage, shard(child).objects(), view(child), command -> applyToObjects(child, command));
    }

    /** Every replaced version and tombstone goes, and what a split has left behind. No ticket is retired. */
    void collectGarbage() {
        for (ShardId id : network.shards()) {
            var tick = Tick.newBuilder()
                    .setFrom(view(id).state().getClock())
                    .setElapsedMillis(KEEP_REPLACED.toMillis())
                    .setKeepReplacedMillis(KEEP_REPLACED.toMillis())
                    .setTicketLifeMillis(Integer.MAX_VALUE);
            var _ = applyToObjects(id, Command.newBuilder().setTick(tick).build());
        }
    }

    /** While a holder is cramped, its shard refuses all content. */
    void setCramped(boolean isCramped) {
        var notice = Cramped.newBuilder().setHolder("node").setCramped(isCramped);
        network.shards()
                .forEach(id -> applyToObjects(
                        id, Command.newBuilder().setCramped(notice).build()));
    }

    /** What a replica would show now. It may be kept, to stand for one that lags. */
    Replica snapshot(ShardId id, boolean leads) {
        Shard shard = shard(id);
        if (shard.copy == null) {
            shard.copy = shard.homes.copy();
        }
        return new Snapshot(id, leads, shard.context, shard.copy);
    }

    /** A replica that never lags, which spares a long run from copying its tables. */
    Replica live(ShardId id, boolean leads) {
        return new Snapshot(id, leads, shard(id).context, shard(id).homes);
    }

    static String contentOf(Located located) {
        String chain = located.getExtentsList().stream()
                .map(extent -> extent.getInline().toStringUtf8())
                .collect(Collectors.joining());
        return chain.substring(0, (int) located.getVersion().getSize());
    }

    private void noteVersion(String key, ShardView view) {
        Located head = view.locate(Locate.newBuilder().setName(key).build());
        long number = head.getVersion().getNumber();
        if (number != history.lastNumberOf(key)) {
            history.noteVersion(key, new ObjectHistory.Version(number, contentOf(head), network.now()));
        }
    }

    private Applied apply(Command command, MemoryTable objects, ApplyContext context) {
        return RowDecoder.parse(objectMachine.apply(command.toByteString(), objects, context), Applied.parser());
    }

    private Shard shard(ShardId id) {
        return shards.computeIfAbsent(id, _ -> new Shard(id, new MemoryTable()));
    }

    private record Snapshot(GroupId group, boolean isLeader, ApplyContext context, MemoryTable table)
            implements Replica {
        @Override
        public long term() {
            return 0;
        }

        @Override
        public <T> T read(MachineId machine, BiFunction<TableView, ApplyContext, T> reader) {
            return reader.apply(machine.equals(HomeMachine.ID) ? table : table.of(machine), context());
        }
    }
}
