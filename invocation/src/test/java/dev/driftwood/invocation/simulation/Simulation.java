package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.wire.Allowance;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.TaskReport;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.upkeep.StaleRowResolver;
import dev.driftwood.store.wire.KeyRows;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;

/** A small cluster on simulated time. A subclass supplies the load and the faults, and the seed decides everything. */
abstract class Simulation {
    static final Duration TICK = Duration.ofMillis(400);

    final Timeline time = new Timeline();
    final Workload workload;
    final Sabotage sabotage;
    final Random random;
    final Network network;
    final ObjectHistory history = new ObjectHistory();
    final ShardTables tables;
    final SimulatedPort port;
    final SimulatedTurns turns;
    final SimulatedHomes homes;
    final RunRecord record;
    final SimulatedNode[] nodes;
    final Map<Long, SimulatedSends> gatewaysBySeed = new HashMap<>();
    final Map<Long, Queue<TaskReport>> inboxesByRun = new HashMap<>();

    /** For the machines of the nodes that start from now on. */
    Instant bootedAt = Instant.EPOCH;

    /** While it is, every commit that begins is rejected. */
    boolean isBucketGone;

    /** The most by which busy nodes delay an attempt's reports to its gateway. */
    Duration reportDelay = Duration.ZERO;

    /** Of the requests for a turn, by leaders that are swamped. */
    double shareOfTurnsShed;

    /** A gateway does so only for an id that a client can send again. Nothing but the bound on a deadly function may rely on it. */
    boolean countsEarlyRuns;

    /** Of each shard. With one, the note of every early run is logged. */
    int holdersOfNotes = 3;

    private long sweptAt;
    private List<KeyRows> stagedAtLastSweep = List.of();

    Simulation(long seed, Workload workload, Sabotage sabotage, int nodeCount, int shardCount) {
        this.workload = workload;
        this.sabotage = sabotage;
        countsEarlyRuns = seed % 2 != 0;
        random = new Random(new SplittableRandom(seed).nextLong());
        network = new Network(time, random, shardCount);
        tables = new ShardTables(network, history, sabotage);
        turns = new SimulatedTurns(time, tables::head);
        port = new SimulatedPort(time, network, tables, turns);
        record = new RunRecord(time, history);
        homes = new SimulatedHomes(network, tables, turns, sabotage, record::committed);
        nodes = new SimulatedNode[nodeCount];
    }

    static Simulation of(long seed, Workload workload, Sabotage sabotage) {
        return switch (workload) {
            case LONG_OUTAGE -> new LongOutage(seed, sabotage);
            case REPEATED_OUTAGES -> new RepeatedOutages(seed, sabotage);
            case FAILING_MACHINES -> new FailingMachines(seed, sabotage);
            default -> new Storm(seed, workload, sabotage);
        };
    }

    /** Throws if a promise is broken. Returns how each accepted invocation ended. */
    abstract List<Entry> run();

    /** Spends the time of one turn of a function on the node. */
    abstract void compute(SimulatedNode node);

    /** Whether every attempt of this request vanishes without a word, as if its function killed its node. */
    boolean isPoison(Request request) {
        return false;
    }

    /** Whether a node's failure detector would suspect most of the shard's holders. */
    abstract boolean looksDown(ShardId shard);

    /** A request whose function opens and writes some of these keys. */
    final Request request(String id, List<String> keys) {
        Request request = Request.newBuilder()
                .setId(id)
                .setCode(Code.newBuilder()
                        .setLimits(Allowance.newBuilder().setCpuMillis(10_000).setEffects(1000)))
                .setArguments(String.join(" ", keys))
                .setTimeMillis(Duration.ofNanos(time.nanos()).toMillis())
                .setSeed(random.nextLong())
                .build();
        record.sent(request);
        return request;
    }

    final InstantSource wallClock() {
        return () -> Instant.EPOCH.plusNanos(time.nanos());
    }

    final SimulatedNode anyNode() {
        return nodes[random.nextInt(nodes.length)];
    }

    final List<SimulatedNode> awakeNodes() {
        return Arrays.stream(nodes).filter(SimulatedNode::isAwake).toList();
    }

    /** What each node's own ticker does, apart from reviewing its homes. */
    final void tickNodes() {
        List<SimulatedNode> awake = awakeNodes();
        for (SimulatedNode node : awake) {
            node.tick();
            awake.stream().filter(_ -> !network.loses()).forEach(node::reportTo);
        }
        if (time.nanos() - sweptAt >= StaleRowResolver.INTERVAL.toNanos() && !awake.isEmpty()) {
            sweep(awake.get(random.nextInt(awake.size())));
        }
    }

    /** Returns how each accepted invocation ended. {@link RunRecord#check} has the parameter. */
    final List<Entry> checkPromises(ToLongFunction<Entry> calmSince) {
        List<Entry> entries = record.check(calmSince);
        assertThat(tables.stagedKeys()).as("no row or reservation is left").isEmpty();
        return entries;
    }

    /** The node stands in for every shard's leader. */
    private void sweep(SimulatedNode leader) {
        List<KeyRows> staged = tables.stagedKeys();
        staged.stream()
                .filter(key ->
                        stagedAtLastSweep.contains(key) && network.isUp(network.shardOf(KeyHash.of(key.getName()))))
                .forEach(key -> leader.useStore(store -> store.sweep(key)));
        stagedAtLastSweep = staged;
        sweptAt = time.nanos();
    }

    final void restart(int node) {
        nodes[node].life.killed = true;
        nodes[node] = new SimulatedNode(this);
    }
}
