package dev.driftwood.invocation.simulation;

import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Five outages, each of which comes while an attempt at the same invocation runs. */
final class FatalOutages extends Simulation {
    private static final ShardId HOME = new ShardId(1);
    private static final Duration OUTAGE = Duration.ofSeconds(10);
    private static final Duration LENGTH = Duration.ofMinutes(3);

    private final Request request;
    private int outagesLeft = 5;
    private int powerCutsLeft;
    private long healsAt;

    /** @param powerCuts so many of the outages reboot the machine. The others only kill its process */
    FatalOutages(long seed, int powerCuts) {
        super(seed, Workload.REPEATED_OUTAGES, Sabotage.NONE, 1, 2);
        powerCutsLeft = powerCuts;
        String key = nameAt(new ShardId(2));
        tables.create(key);
        request = request(nameAt(HOME), List.of(key));
    }

    private String nameAt(ShardId shard) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "sim/" + i)
                .filter(name -> network.shardOf(KeyHash.of(name)).equals(shard))
                .findFirst()
                .orElseThrow();
    }

    @Override
    List<Entry> run() {
        Arrays.setAll(nodes, _ -> new SimulatedNode(this));
        anyNode().send(request, () -> {});
        tick();
        time.run(LENGTH.plus(TICK));

        return checkPromises(_ -> healsAt);
    }

    @Override
    void compute(SimulatedNode node) {
        time.sleep(TICK.multipliedBy(2));
    }

    @Override
    boolean looksDown(ShardId shard) {
        return !network.isUp(shard);
    }

    private void tick() {
        if (outagesLeft > 0 && nodes[0].hasAttempts() && record.unfinishedCount() > 0) {
            outagesLeft--;
            healsAt = time.nanos() + OUTAGE.toNanos();
            network.takeDown(HOME, OUTAGE);
            if (powerCutsLeft-- > 0) {
                bootedAt = Instant.EPOCH.plusNanos(time.nanos());
            }
            restart(0);
        }
        tickNodes();
        nodes[0].review(tables.live(HOME, network.isUp(HOME)));
        if (time.nanos() < LENGTH.toNanos()) {
            time.after(TICK, this::tick);
        }
    }
}
