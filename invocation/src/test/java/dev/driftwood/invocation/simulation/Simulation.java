package dev.driftwood.invocation.simulation;

import dev.driftwood.cluster.consensus.Replica;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A small cluster under a storm of faults, and then in the calm after it. The seed decides everything. */
final class Simulation {
    static final int NODES = 3;

    private static final int INVOCATIONS = 8;
    private static final int MOST_SPLITS = 6;
    private static final Duration LONGEST_FREEZE = Duration.ofSeconds(2);
    private static final Duration STORM = Duration.ofSeconds(12);
    private static final Duration LONGEST_OUTAGE = Duration.ofSeconds(35);
    private static final Duration END_OF_TIME = Duration.ofMinutes(3);
    private static final Duration TICK = Duration.ofMillis(400);

    final Timeline time = new Timeline();
    final Workload workload;
    final Random random;
    final Network network;
    final SimulatedStore store;
    final SimulatedHomes homes;
    final RunRecord record;
    final SimulatedNode[] nodes = new SimulatedNode[NODES];

    private final Sabotage sabotage;
    private final int[] leaders = new int[Network.SHARDS + MOST_SPLITS];
    private final double crashRate;
    private long calmSince = STORM.toNanos();

    Simulation(long seed, Workload workload, Sabotage sabotage) {
        this.workload = workload;
        this.sabotage = sabotage;
        random = new Random(new SplittableRandom(seed).nextLong());
        network = new Network(time, random);
        store = new SimulatedStore(network, sabotage);
        record = new RunRecord(time, store);
        homes = new SimulatedHomes(network, sabotage, record::committed);
        crashRate = random.nextDouble(0.1);
    }

    private void planSplits() {
        for (int splits = 1 + random.nextInt(MOST_SPLITS); splits > 0; splits--) {
            time.after(network.upTo(STORM), this::split);
        }
    }

    /** Throws if a promise is broken. Returns how each accepted invocation ended. */
    List<Entry> run() {
        List<String> ids =
                IntStream.range(0, INVOCATIONS).mapToObj(i -> "invocation-" + i).toList();
        if (workload == Workload.ACCEPTED_FIRST) {
            ids.forEach(network::deal);
            ScriptedFunction.KEYS.forEach(network::deal);
        } else if (workload == Workload.SPLITTING) {
            planSplits();
        }
        Arrays.setAll(nodes, _ -> new SimulatedNode(this));
        ScriptedFunction.KEYS.forEach(store::overwrite);
        ids.forEach(this::sendAndResend);
        network.loseCalls(random.nextDouble(0.25));
        time.after(STORM, () -> network.loseCalls(0));
        for (int faults = random.nextInt(16); faults > 0; faults--) {
            time.after(network.upTo(STORM), this::strike);
        }
        tick();
        time.run();
        return record.check(calmSince);
    }

    /** One function in each run breaks the rule that functions are deterministic. */
    boolean isErratic(String id) {
        return id.equals("invocation-0");
    }

    /** Crashes come between an effect and the resume, where they hurt most. */
    void mayCrash(SimulatedNode node) {
        if (time.now() < STORM.toNanos() && random.nextDouble() < crashRate) {
            restart(Arrays.asList(nodes).indexOf(node));
        }
    }

    private void sendAndResend(String id) {
        Duration first = network.upTo(STORM.dividedBy(2));
        for (int sends = 1 + random.nextInt(3); sends > 0; sends--) {
            Duration gap = network.upTo(random.nextBoolean() ? Duration.ofMillis(5) : STORM.dividedBy(2));
            time.after(first.plus(gap), () -> {
                Request request = Request.newBuilder()
                        .setId(id)
                        .setSeed(random.nextLong())
                        .build();
                record.sent(request);
                nodes[random.nextInt(NODES)].send(request);
            });
        }
    }

    private void strike() {
        int node = random.nextInt(NODES);
        switch (random.nextInt(6)) {
            case 0 -> restart(node);
            // A paused node is no excuse for a late answer, so the calm does not wait for it.
            case 1 ->
                nodes[node].life.pausedUntil =
                        time.now() + network.upTo(LONGEST_OUTAGE).toNanos();
            case 2 -> {
                Duration outage = network.upTo(LONGEST_OUTAGE);
                network.takeDown(anyShard(), outage);
                calmSince = Math.max(calmSince, time.now() + outage.toNanos());
            }
            case 3 -> store.collectReplacedVersions();
            case 4 -> leaders[anyShard().value() - 1] = node;
            default -> ScriptedFunction.KEYS.forEach(store::overwrite);
        }
    }

    /** A split is no excuse for a late answer, so the calm does not wait for it. */
    private void split() {
        ShardId parent = anyShard();
        if (network.isUp(parent)) {
            ShardId child = network.split(parent);
            store.split(parent, child);
            homes.split(parent, child);
            Duration freeze = network.upTo(LONGEST_FREEZE);
            List.of(parent, child).forEach(half -> network.takeDown(half, freeze));
        }
    }

    private ShardId anyShard() {
        return new ShardId(1 + random.nextInt(network.shards().size()));
    }

    private void restart(int node) {
        nodes[node].life.killed = true;
        nodes[node] = new SimulatedNode(this);
    }

    private void tick() {
        List<SimulatedNode> awake =
                Arrays.stream(nodes).filter(SimulatedNode::isAwake).toList();
        if (awake.size() <= NODES / 2) {
            calmSince = Math.max(calmSince, time.now());
        }
        for (SimulatedNode node : awake) {
            awake.stream().filter(_ -> !network.loses()).forEach(node::reportTo);
        }
        if (sabotage != Sabotage.NEVER_RECOVER) {
            for (int shard = 0; shard < network.shards().size(); shard++) {
                review(shard);
            }
        }
        // An acceptance that was lost in the storm can still land, until the latest arrival.
        boolean isBusy =
                time.now() < STORM.plus(Network.LATEST_ARRIVAL).plus(TICK).toNanos() || record.hasUnfinished();
        if (isBusy && time.now() < END_OF_TIME.toNanos()) {
            time.after(TICK, this::tick);
        }
    }

    /** Each replica sees its shard a little late, and in the storm may wrongly believe that it leads. */
    private void review(int index) {
        var shard = new ShardId(index + 1);
        if (!nodes[leaders[index]].isAwake()) {
            leaders[index] = random.nextInt(NODES);
        }
        for (int i = 0; i < NODES; i++) {
            SimulatedNode node = nodes[i];
            Replica view = homes.snapshot(shard, (i == leaders[index] && network.isUp(shard)) || network.loses());
            time.after(network.latency(), () -> {
                if (node.isAwake()) {
                    node.review(view);
                }
            });
        }
    }
}
