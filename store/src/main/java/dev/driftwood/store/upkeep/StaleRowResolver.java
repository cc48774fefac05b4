package dev.driftwood.store.upkeep;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.ShardPort;
import dev.driftwood.store.commit.StagedRowResolver;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.StagedRowConflicts;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.KeyRows;
import dev.driftwood.store.wire.Reservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves the rows that have lasted from one look to the next, in the shards that this node leads, and ends reservations of that age.
 * So what a dead or late writer has left behind goes, even if nobody comes to its key.
 */
public final class StaleRowResolver implements PeriodicTask.Round {
    public static final Duration INTERVAL = Duration.ofSeconds(5);

    private static final Logger log = LoggerFactory.getLogger(StaleRowResolver.class);

    private final ShardClient shards;
    private final ShardPort port;
    private final StagedRowResolver rows;
    private final MonotonicClock clock;
    private final Map<ShardId, Long> serialsAtLastLook = new HashMap<>();
    private volatile int blockedKeys;

    private record Sight(long lastSerial, List<KeyRows> keys) {}

    private record Step(int keys, Consumer<Deadline> resolve) {}

    public StaleRowResolver(ShardClient shards, ShardPort port, StagedRowResolver rows, MonotonicClock clock) {
        this.shards = shards;
        this.port = port;
        this.rows = rows;
        this.clock = clock;
    }

    @Override
    public void run() {
        List<ShardId> led = shards.here().stream().filter(shards::isLedHere).toList();
        serialsAtLastLook.keySet().retainAll(led);
        List<Step> steps = new ArrayList<>();
        for (ShardId shard : led) {
            shards.readHere(shard, (view, _) -> new Sight(view.state().getLastSerial(), view.stagedKeys()))
                    .ifPresent(sight -> {
                        steps.addAll(stepsFor(sight.keys(), serialsAtLastLook.getOrDefault(shard, 0L)));
                        serialsAtLastLook.put(shard, sight.lastSerial());
                    });
        }
        blockedKeys = port.inParallel(steps, this::keysLeftBy).stream()
                .mapToInt(Integer::intValue)
                .sum();
    }

    /** The keys whose rows the last look could not resolve. A key counts once for each transaction. */
    public int blockedKeys() {
        return blockedKeys;
    }

    private List<Step> stepsFor(List<KeyRows> keys, long lastOldSerial) {
        List<Step> steps = new ArrayList<>();
        StagedRowConflicts.byTransaction(keys.stream()
                        .map(key -> StagedRowConflicts.only(key, row -> row.getSerial() <= lastOldSerial))
                        .toList())
                .forEach(transaction -> steps.add(
                        new Step(transaction.getNamesCount(), deadline -> rows.resolve(transaction, deadline))));
        keys.stream()
                .filter(key -> key.getReservedFor() != 0 && key.getReservedAtSerial() <= lastOldSerial)
                .forEach(key -> steps.add(new Step(1, deadline -> unreserve(key, deadline))));
        return steps;
    }

    private void unreserve(KeyRows key, Deadline deadline) {
        var reservation = Reservation.newBuilder().setName(key.getName()).setHolder(key.getReservedFor());
        Command command = Command.newBuilder().setUnreserve(reservation).build();
        var _ = port.propose(KeyHash.of(key.getName()), command, deadline);
    }

    /** One home that is down must not keep the transactions of the others from being resolved. */
    private int keysLeftBy(Step step) {
        try {
            step.resolve().accept(Deadline.after(clock, INTERVAL));
            return 0;
        } catch (StoreException failure) {
            log.debug("A staged row is left to the next look: {}", failure.getMessage());
            return step.keys();
        }
    }
}
