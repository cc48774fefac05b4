package dev.driftwood.store.upkeep;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.ShardView.Arrival;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Adds up the rows and the files of each shard that this node leads, in a small share of one core. */
public final class ShardSizes implements PeriodicTask.Round {
    public static final Duration INTERVAL = Duration.ofSeconds(10);

    private static final int FILES_AT_ONCE = 1024;
    private static final int REST_OVER_WORK = 200;

    private record Size(int splits, long index, long bytes) {}

    private final ShardClient shards;
    private final MonotonicClock clock;
    private final Map<GroupId, Size> sizes = new ConcurrentHashMap<>();

    public ShardSizes(ShardClient shards, MonotonicClock clock) {
        this.shards = shards;
        this.clock = clock;
    }

    /** As last counted, or 0 if it has not been since its last split. Never blocks. */
    public long of(Replica replica) {
        Size size = sizes.get(replica.group());
        return size != null && size.splits() == replica.splits().size() ? size.bytes() : 0;
    }

    @Override
    public void run() throws NotApplied, InterruptedException {
        sizes.keySet().removeIf(group -> !shards.isLedHere((ShardId) group));
        for (Replica replica : shards.replicasHere()) {
            if (replica.isLeader() && replica.group() instanceof ShardId shard) {
                long began = clock.nanos();
                int splits = replica.splits().size();
                long index = replica.context().index();
                Size last = sizes.get(shard);
                if ((last == null || last.index() != index) && hasOnlyItsOwnRows(shard)) {
                    sizes.put(shard, new Size(splits, index, replica.liveTableBytes() + bytesOfFiles(shard)));
                    Thread.sleep(Duration.ofNanos(REST_OVER_WORK * (clock.nanos() - began)));
                }
            }
        }
    }

    /** Each half of a split begins with the whole table. */
    private boolean hasOnlyItsOwnRows(ShardId shard) {
        return shards.readHere(shard, (view, _) -> view.state().getStraysFrom().isEmpty())
                .orElse(false);
    }

    private long bytesOfFiles(ShardId shard) {
        long bytes = 0;
        for (List<Arrival> files = filesAfter(shard, 0);
                !files.isEmpty();
                files = filesAfter(shard, files.getLast().serial())) {
            bytes += files.stream().mapToLong(each -> each.file().getSize()).sum();
        }
        return bytes;
    }

    private List<Arrival> filesAfter(ShardId shard, long serial) {
        return shards.readHere(shard, (view, _) -> view.arrivals(serial, FILES_AT_ONCE))
                .orElse(List.of());
    }
}
