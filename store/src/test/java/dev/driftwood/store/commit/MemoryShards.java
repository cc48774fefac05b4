package dev.driftwood.store.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.shard.RowDecoder;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.ListReceipts;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Query;
import dev.driftwood.store.wire.ReceiptPage;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import dev.driftwood.store.wire.Tick;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Real machines on tables in memory, behind a map that never hears of a split. Everything runs on the caller's thread. */
final class MemoryShards implements ShardPort {
    static final long KEEP_REPLACED = 10;

    record Sent(KeyHash key, Command command) {}

    final List<Sent> log = new ArrayList<>();
    Consumer<Command> beforeProposal = _ -> {};
    Runnable afterLook = () -> {};

    private final ObjectMachine machine = new ObjectMachine(new ObjectHeat(() -> 0));
    private final Map<HashRange, MemoryTable> tables = new LinkedHashMap<>(Map.of(HashRange.ALL, new MemoryTable()));
    private RecoveryEpoch era = new RecoveryEpoch(0);

    void split() {
        MemoryTable whole = Objects.requireNonNull(tables.remove(HashRange.ALL));
        for (HashRange half : List.of(HashRange.ALL.lowerHalf(), HashRange.ALL.upperHalf())) {
            MemoryTable copy = whole.copy();
            tables.put(half, copy);
            machine.narrow(copy.of(ObjectMachine.ID), contextOf(new KeyHash(half.first())));
        }
    }

    /** Returns what takes one shard back to its present state, as a revival from an old replica does. */
    Runnable leaveAReplicaBehind(KeyHash key) {
        MemoryTable behind = tableOf(key).copy();
        return () -> {
            tables.put(rangeOf(key), behind);
            era = era.next(0);
        };
    }

    /** Collects all that has been replaced or deleted, and what a split has left behind. */
    void collect() {
        for (HashRange range : tables.keySet()) {
            var key = new KeyHash(range.first());
            var tick = Tick.newBuilder()
                    .setFrom(view(key).state().getClock())
                    .setElapsedMillis(KEEP_REPLACED)
                    .setKeepReplacedMillis(KEEP_REPLACED);
            boolean more = true;
            while (more) {
                more = apply(key, Command.newBuilder().setTick(tick).build()).getMore();
            }
        }
    }

    /** All of the machines' tables, as another machine in that shard has them. */
    MemoryTable tableOf(KeyHash key) {
        return Objects.requireNonNull(tables.get(rangeOf(key)));
    }

    ApplyContext contextOf(KeyHash key) {
        var roster = new CommittedMembers(0, Set.of(new NodeId("s0", 1)), Set.of());
        return new ApplyContext(shardOf(key), era.firstIndex(), roster, rangeOf(key));
    }

    ShardView view(KeyHash key) {
        return new ShardView(tableOf(key).of(ObjectMachine.ID), rangeOf(key), era);
    }

    long stagedKeys() {
        return tables.keySet().stream()
                .mapToLong(range -> view(new KeyHash(range.first())).state().getStagedKeys())
                .sum();
    }

    Scanned scan(KeyHash key, Scan scan) {
        Scanned page = view(key).scan(scan);
        afterLook.run();
        return page;
    }

    List<HashRange> ranges() {
        return List.copyOf(tables.keySet());
    }

    Applied apply(KeyHash key, Command command) {
        ByteString answer = machine.apply(command.toByteString(), tableOf(key).of(ObjectMachine.ID), contextOf(key));
        return RowDecoder.parse(answer, Applied.parser());
    }

    @Override
    public ShardId shardOf(KeyHash key) {
        return new ShardId(1);
    }

    @Override
    public Applied propose(KeyHash key, Command command, Deadline deadline) {
        assertThat(command.getSerializedSize()).isLessThan(GroupCalls.MAX_COMMAND_BYTES);
        beforeProposal.accept(command);
        log.add(new Sent(key, command));
        return apply(key, command);
    }

    @Override
    public Located locate(KeyHash key, Locate locate, Deadline deadline) {
        Located located = view(key).locate(locate);
        afterLook.run();
        return located;
    }

    @Override
    public ReceiptPage listReceipts(KeyHash key, ListReceipts query, Deadline deadline) {
        ByteString encoded = Query.newBuilder().setReceipts(query).build().toByteString();
        return RowDecoder.parse(
                machine.query(encoded, tableOf(key).of(ObjectMachine.ID), contextOf(key)), ReceiptPage.parser());
    }

    @Override
    public <T, R> List<R> inParallel(List<T> items, Function<T, R> work) {
        return items.stream().map(work).toList();
    }

    private HashRange rangeOf(KeyHash key) {
        return tables.keySet().stream()
                .filter(range -> range.contains(key))
                .findFirst()
                .orElseThrow();
    }
}
