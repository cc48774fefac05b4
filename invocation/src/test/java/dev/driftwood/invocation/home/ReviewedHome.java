package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.home.v37.V37Closing;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.Commits;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** One replica that leads a home, on a node of two cores whose clock the test moves. Attempts are started and never run. */
abstract class ReviewedHome implements GroupCalls, Replica, InvocationRecovery.Runner {
    static final ShardId HOME = new ShardId(1);
    static final Duration REVIEW_INTERVAL = Duration.ofMillis(100);

    final MemoryTable table = new MemoryTable();
    final HomeClient homes = new HomeClient(this);
    final List<String> started = new ArrayList<>();
    HashRange range = HashRange.ALL;
    long now;
    boolean hasRoom = true;
    private long index;

    InvocationRecovery recoveryOn(ShardCircuitBreaker breaker, Commits store, Instant bootedAt, Instant startedAt) {
        return recoveryOf(HOME, breaker, store, bootedAt, startedAt);
    }

    InvocationRecovery recoveryOf(
            ShardId home, ShardCircuitBreaker breaker, Commits store, Instant bootedAt, Instant startedAt) {
        return new InvocationRecovery(
                home,
                new InvocationRecovery.Surroundings(
                        homes,
                        new TransactionRecovery(homes, store, MonotonicClock.SYSTEM),
                        new V37Closing(homes, store, MonotonicClock.SYSTEM),
                        breaker,
                        this,
                        () -> new Uptime(bootedAt, startedAt, startedAt.plusNanos(now)),
                        _ -> {},
                        Runnable::run,
                        () -> now));
    }

    @Override
    public Duration usualCpu(String code) {
        return Duration.ofMillis(500);
    }

    @Override
    public boolean admitRetry(Duration cpu) {
        return hasRoom;
    }

    @Override
    public void start(Verdict granted, Duration timeLeft) {
        started.add(granted.getEntry().getRequest().getId());
    }

    @Override
    public ByteString propose(GroupRecipient to, MachineId machine, ByteString command, Deadline deadline)
            throws NotApplied {
        index++;
        return new HomeMachine(TriggerDeliveries::new).apply(command, table, context());
    }

    @Override
    public ByteString query(GroupRecipient to, MachineId machine, ByteString query, Deadline deadline) {
        return new HomeMachine(TriggerDeliveries::new).query(query, table, context());
    }

    @Override
    public GroupId group() {
        return HOME;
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
    public ApplyContext context() {
        return new ApplyContext(HOME, index, CommittedMembers.UNKNOWN, range);
    }

    @Override
    public <T> T read(MachineId machine, BiFunction<TableView, ApplyContext, T> reader) {
        return reader.apply(table, context());
    }
}
