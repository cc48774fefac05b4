package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.Context;
import dev.driftwood.cluster.consensus.GroupCalls;
import dev.driftwood.cluster.consensus.MachineId;
import dev.driftwood.cluster.consensus.MemoryTable;
import dev.driftwood.cluster.consensus.Replica;
import dev.driftwood.cluster.consensus.Roster;
import dev.driftwood.cluster.consensus.TableView;
import dev.driftwood.cluster.liveness.ShardCircuitBreaker;
import dev.driftwood.cluster.map.GroupId;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.Recipient;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.store.ObjectCalls;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** One replica that leads a home, on a node of two cores whose clock the test moves. Attempts are started and never run. */
abstract class ReviewedHome implements GroupCalls, Replica, Recovery.Runner {
    static final ShardId HOME = new ShardId(1);
    static final Duration REVIEW_INTERVAL = Duration.ofMillis(100);

    final MemoryTable table = new MemoryTable();
    final Homes homes = new Homes(this);
    final List<String> started = new ArrayList<>();
    HashRange range = HashRange.ALL;
    long now;
    boolean hasRoom = true;
    private long index;

    Recovery recoveryOn(ShardCircuitBreaker breaker, ObjectCalls store, Instant bootedAt, Instant startedAt) {
        return recoveryOf(HOME, breaker, store, bootedAt, startedAt);
    }

    Recovery recoveryOf(
            ShardId home, ShardCircuitBreaker breaker, ObjectCalls store, Instant bootedAt, Instant startedAt) {
        return new Recovery(
                home,
                new Recovery.Surroundings(
                        homes,
                        new Closing(homes, store),
                        breaker,
                        this,
                        new RetryPace(2, () -> now),
                        bootedAt,
                        startedAt,
                        _ -> {},
                        Runnable::run,
                        () -> now));
    }

    @Override
    public Duration usualCpu(String code) {
        return Duration.ofMillis(500);
    }

    @Override
    public boolean hasRoom() {
        return hasRoom;
    }

    @Override
    public boolean admitRetry(Duration cpu) {
        return hasRoom;
    }

    @Override
    public Duration lag() {
        return Duration.ZERO;
    }

    @Override
    public void start(Verdict granted) {
        started.add(granted.getEntry().getRequest().getId());
    }

    @Override
    public ByteString propose(Recipient to, MachineId machine, ByteString command, Deadline deadline) {
        index++;
        return new HomeMachine().apply(command, table, context());
    }

    @Override
    public ByteString query(Recipient to, MachineId machine, ByteString query, Deadline deadline) {
        return new HomeMachine().query(query, table, context());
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
    public Context context() {
        return new Context(HOME, index, Roster.UNKNOWN, range);
    }

    @Override
    public <T> T read(MachineId machine, BiFunction<TableView, Context, T> reader) {
        return reader.apply(table, context());
    }
}
