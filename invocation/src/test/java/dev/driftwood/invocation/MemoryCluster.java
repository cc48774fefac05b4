package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeTransactionDecider;
import dev.driftwood.invocation.home.InvocationRecovery;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.home.RecordRetention;
import dev.driftwood.invocation.home.TransactionRecovery;
import dev.driftwood.invocation.home.Uptime;
import dev.driftwood.invocation.home.v37.V37Closing;
import dev.driftwood.invocation.trigger.SimulatedShards;
import dev.driftwood.invocation.trigger.SimulatedShards.Shard;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.Commits;
import dev.driftwood.store.commit.Committer;
import dev.driftwood.store.commit.ShardPort;
import dev.driftwood.store.commit.StagedRowResolver;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.ListReceipts;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Query;
import dev.driftwood.store.wire.ReceiptPage;
import dev.driftwood.store.wire.Version;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** The real homes and the real store, on tables in memory and on one thread. Every command is applied at once. */
public final class MemoryCluster implements GroupCalls, ShardPort {
    public final VirtualClock clock = new VirtualClock(0);
    public final HomeClient homes;

    private final SimulatedShards shards;
    private final HomeTransactionDecider transactions;
    private IntConsumer beforeEachEntry = _ -> {};
    private int entries;

    public MemoryCluster() {
        this(new SimulatedShards());
    }

    public MemoryCluster(SimulatedShards shards) {
        this(shards, RecordRetention.DEFAULT);
    }

    public MemoryCluster(SimulatedShards shards, RecordRetention retention) {
        this.shards = shards;
        homes = new HomeClient(this, retention, this::shardOf);
        transactions = new HomeTransactionDecider(homes, LookUps.breakerOfOneHealthyShard());
    }

    public Commits commits() {
        return new Committer(this, new InlineEncoder(), transactions);
    }

    public Deadline deadline() {
        return Deadline.after(clock, Duration.ofSeconds(10));
    }

    /** As a client reads it. It has no version if it is absent. */
    public Version read(String key) {
        return new StagedRowResolver(this, transactions)
                .look(ObjectName.parse(key), deadline())
                .getVersion();
    }

    /** Has each shard's leader review its invocations. Returns how many attempts they started, none of which runs. */
    public int recoverFor(Duration time, Consumer<InvocationRecovery> beforeEachReview) {
        var started = new AtomicInteger();
        var runner = (InvocationRecovery.Runner) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {InvocationRecovery.Runner.class}, (_, method, _) -> {
                    started.addAndGet(method.getName().equals("start") ? 1 : 0);
                    return method.getName().equals("admitRetry") ? true : Duration.ZERO;
                });
        var node = new InvocationRecovery.Surroundings(
                homes,
                new TransactionRecovery(homes, commits(), clock),
                new V37Closing(homes, commits(), clock),
                LookUps.breakerOfOneHealthyShard(),
                runner,
                () -> new Uptime(Instant.EPOCH, Instant.EPOCH, Instant.EPOCH.plusNanos(clock.nanos())),
                _ -> {},
                Runnable::run,
                clock::nanos);
        Map<Shard, InvocationRecovery> leaders = new LinkedHashMap<>();
        shards.all().forEach(shard -> leaders.put(shard, new InvocationRecovery((ShardId) shard.group(), node)));
        for (Deadline end = Deadline.after(clock, time); end.pause(Duration.ofMillis(200)); ) {
            leaders.forEach((shard, recovery) -> {
                beforeEachReview.accept(recovery);
                try {
                    recovery.review(shard);
                } catch (NotApplied e) {
                    throw new AssertionError(e);
                }
            });
        }
        return started.get();
    }

    /** How many log entries all shards have had. */
    public int entries() {
        return entries;
    }

    /** The hook is told how many entries came before. Those that it causes itself do not call it. */
    public void beforeEachEntry(IntConsumer hook) {
        beforeEachEntry = hook;
    }

    @Override
    public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline) {
        assertThat(command.size()).isLessThanOrEqualTo(MAX_COMMAND_BYTES);
        var parsed = LedgerTable.parse(dev.driftwood.invocation.wire.Command.parser(), command);
        countEntry();
        return shards.of(to)
                .apply(SimulatedShards.HOMES, parsed, Verdict.parser())
                .toByteString();
    }

    @Override
    public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) {
        return shards.of(to).read(machine, (view, context) -> SimulatedShards.HOMES.query(query, view, context));
    }

    @Override
    public ShardId shardOf(KeyHash key) {
        return (ShardId) shards.of(key).group();
    }

    @Override
    public Applied propose(KeyHash key, dev.driftwood.store.wire.Command command, Deadline deadline) {
        countEntry();
        return shards.of(key).apply(SimulatedShards.OBJECTS, command, Applied.parser());
    }

    @Override
    public Located locate(KeyHash key, Locate locate, Deadline deadline) {
        return shards.of(key)
                .query(
                        SimulatedShards.OBJECTS,
                        Query.newBuilder().setLocate(locate).build().toByteString(),
                        Located.parser());
    }

    @Override
    public ReceiptPage listReceipts(KeyHash key, ListReceipts query, Deadline deadline) {
        return shards.of(key)
                .query(
                        SimulatedShards.OBJECTS,
                        Query.newBuilder().setReceipts(query).build().toByteString(),
                        ReceiptPage.parser());
    }

    @Override
    public <T, R> List<R> inParallel(List<T> items, Function<T, R> work) {
        return items.stream().map(work).toList();
    }

    private void countEntry() {
        IntConsumer hook = beforeEachEntry;
        beforeEachEntry = _ -> {};
        try {
            hook.accept(entries);
        } finally {
            beforeEachEntry = hook;
        }
        entries++;
    }
}
