package dev.driftwood.invocation.simulation;

import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A home loses its majority several times in a row, with only a moment in between. The shard that its invocations write
 * stays up, so each of them that has committed must be finished. In some outages the home's replicas are paused as well.
 */
final class RepeatedOutages extends Simulation {
    private static final int NODES = 3;
    private static final int INVOCATIONS = 6;

    /** Each may cost an attempt, and an invocation may lose only five with their nodes. */
    private static final int MOST_OUTAGES = 6;

    private static final ShardId HOME = new ShardId(1);
    private static final Duration TURN = Duration.ofMillis(250);
    private static final Duration FIRST_OUTAGE = Duration.ofSeconds(2);
    static final Duration SHORTEST_OUTAGE = Duration.ofSeconds(9);
    private static final Duration MOST_EXTRA_OUTAGE = Duration.ofSeconds(30);
    private static final Duration LONGEST_RESPITE = Duration.ofSeconds(1);
    private static final Duration ANSWER_TIME = Duration.ofSeconds(30);

    private final Duration shortestOutage;
    private final boolean holdersAreHeard;
    private int leader;

    RepeatedOutages(long seed, Sabotage sabotage) {
        this(seed, sabotage, SHORTEST_OUTAGE, false);
    }

    RepeatedOutages(long seed, Sabotage sabotage, Duration shortestOutage, boolean holdersAreHeard) {
        super(seed, Workload.REPEATED_OUTAGES, sabotage, NODES, 2);
        this.shortestOutage = shortestOutage;
        this.holdersAreHeard = holdersAreHeard;
    }

    @Override
    List<Entry> run() {
        Arrays.setAll(nodes, _ -> new SimulatedNode(this));
        List<String> keys = names("sim/", false);
        keys.forEach(tables::create);
        for (String id : names("invocation-", true)) {
            time.after(network.upTo(FIRST_OUTAGE), () -> anyNode().send(request(id, keys), () -> {}));
        }
        long healsAt = planOutages();
        tick(healsAt + ANSWER_TIME.toNanos());
        time.run(ANSWER_TIME.multipliedBy(2).plusNanos(healsAt));

        return checkPromises(_ -> healsAt);
    }

    @Override
    void compute(SimulatedNode node) {
        time.sleep(network.upTo(TURN));
    }

    @Override
    boolean looksDown(ShardId shard) {
        return !holdersAreHeard && !network.isUp(shard);
    }

    private List<String> names(String prefix, boolean atHome) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> prefix + i)
                .filter(name -> network.shardOf(KeyHash.of(name)).equals(HOME) == atHome)
                .limit(INVOCATIONS)
                .toList();
    }

    /** Returns when the last one ends. */
    private long planOutages() {
        Duration end = FIRST_OUTAGE;
        for (int left = 2 + random.nextInt(MOST_OUTAGES - 1); left > 0; left--) {
            Duration start = end.plus(network.upTo(LONGEST_RESPITE));
            Duration length = shortestOutage.plus(network.upTo(MOST_EXTRA_OUTAGE));
            time.after(start, () -> strike(length));
            end = start.plus(length);
        }
        return end.toNanos();
    }

    private void strike(Duration length) {
        network.takeDown(HOME, length);
        leader = random.nextInt(NODES);
        if (random.nextInt(3) == 0) {
            nodes[leader].life.pausedUntil = time.nanos() + length.toNanos();
        }
    }

    private void tick(long end) {
        tickNodes();
        for (SimulatedNode node : awakeNodes()) {
            node.review(tables.live(HOME, node == nodes[leader] && network.isUp(HOME)));
        }
        if (time.nanos() < end) {
            time.after(TICK, () -> tick(end));
        }
    }
}
