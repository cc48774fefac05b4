package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Invocations on machines that restart, lose their rack, slow down and come back with old disks, while nodes join and are
 * drained. A shard serves only while the real witness logic lets a majority of its replicas vote, so witnesses, recovery
 * and admission all run together. Besides the promises, it checks progress: no node that kept running is silenced while
 * every shard has a majority or it reaches a write quorum of other holders, as in a cut into halves. Once the faults are over everybody votes, all work ends and the cluster falls idle.
 */
final class FailingMachines extends Simulation implements MachineFaults.Observer {
    private record Shape(int nodes, int racks) {}

    private static final List<Shape> SHAPES = List.of(
            new Shape(19, 6),
            new Shape(12, 3),
            new Shape(6, 6),
            new Shape(9, 3),
            new Shape(10, 6),
            new Shape(6, 3),
            new Shape(7, 4),
            new Shape(5, 5),
            new Shape(4, 3),
            new Shape(3, 3));

    private static final List<String> KEYS =
            IntStream.range(0, 24).mapToObj(i -> "sim/" + i).toList();

    private static final Duration TURN = Duration.ofMillis(50);
    private static final Duration LONGEST_GAP = Duration.ofSeconds(3);
    private static final Duration FIRST_FAULT = Duration.ofSeconds(7);
    private static final Duration LAST_FAULT = Duration.ofSeconds(50);

    /** The last fault may be an old disk, which is copied, restored and started before the others return. */
    private static final Duration HEALED = LAST_FAULT.plus(MachineFaults.LONGEST_FAULT.multipliedBy(2));

    private static final Duration TIME_TO_VOTE = Duration.ofSeconds(10);
    private static final Duration IDLE_SPELL = Duration.ofSeconds(5);
    private static final Duration END_OF_TIME = HEALED.plusSeconds(60);

    private final SimulatedCluster cluster;

    /** So that a change to invocations does not change what a seed does to the machines. */
    private final Random machinesRandom;

    /** The moments at which some shard was not serving. The cluster itself checks that this was for a good reason. */
    private final NavigableSet<Long> outages = new TreeSet<>(List.of(0L));

    private int sent;
    private long idleSince;
    private long callsWhenIdle;

    FailingMachines(long seed, Sabotage sabotage) {
        this(seed, sabotage, SHAPES.get(Math.floorMod(seed, SHAPES.size())));
    }

    private FailingMachines(long seed, Sabotage sabotage, Shape shape) {
        super(seed, Workload.FAILING_MACHINES, sabotage, shape.nodes(), shape.nodes() * InitialLayout.SHARDS_PER_NODE);
        machinesRandom = new Random(random.nextLong());
        cluster = new SimulatedCluster(time, machinesRandom, sabotage, shape.nodes(), shape.racks());
        network.serveOnlyWhile(cluster::isServing);
    }

    @Override
    List<Entry> run() {
        Arrays.setAll(nodes, _ -> new SimulatedNode(this));
        KEYS.forEach(tables::create);
        time.after(FIRST_FAULT, new MachineFaults(time, machinesRandom, cluster, this, LAST_FAULT)::begin);
        arrive();
        tick();
        time.run(END_OF_TIME.plus(Network.LATEST_ARRIVAL));
        return checkPromises(entry -> Objects.requireNonNull(outages.floor(record.endedAt(entry))));
    }

    @Override
    void compute(SimulatedNode node) {
        node.spend(TURN);
    }

    /** A replica that waits for its witnesses answers its peers, and so is suspected by nobody. */
    @Override
    boolean looksDown(ShardId shard) {
        List<SimulatedMachine> holders = cluster.holdersOf(shard);
        return 2 * holders.stream().filter(cluster::isReachable).count() <= holders.size();
    }

    /** To the other nodes, one that is cut off is no different from one that is paused. Nodes that joined run no functions. */
    @Override
    public void left(SimulatedMachine machine, boolean hasDied, Duration length) {
        int number = cluster.machines.indexOf(machine);
        if (number < nodes.length) {
            nodes[number].life.killed = hasDied;
            nodes[number].life.pausedUntil = time.nanos() + length.toNanos();
        }
    }

    @Override
    public void returned(SimulatedMachine machine) {
        int number = cluster.machines.indexOf(machine);
        if (number < nodes.length && nodes[number].life.killed) {
            restart(number);
        }
    }

    private void arrive() {
        if (time.nanos() < LAST_FAULT.toNanos()) {
            List<String> keys =
                    random.ints(2, 0, KEYS.size()).mapToObj(KEYS::get).toList();
            anyNode().send(request("invocation-" + sent++, keys), () -> {});
            time.after(network.upTo(LONGEST_GAP), this::arrive);
        }
    }

    private void tick() {
        cluster.tick(time.nanos() < HEALED.toNanos());
        tickNodes();
        network.shards().forEach(this::review);
        if (time.nanos() >= HEALED.plus(TIME_TO_VOTE).toNanos()) {
            assertThat(cluster.machines)
                    .as("progress: everybody votes once the faults are over")
                    .allMatch(SimulatedMachine::mayVote);
        }
        if (isOver()) {
            cluster.switchOff();
        } else {
            assertThat(time.nanos())
                    .as("progress: all work ends, and calls cease")
                    .isLessThan(END_OF_TIME.toNanos());
            time.after(TICK, this::tick);
        }
    }

    /** The first holder that is awake leads a shard. If only nodes that joined hold it, a founder stands in for them. */
    private void review(ShardId shard) {
        boolean leads = network.isUp(shard);
        if (!leads) {
            outages.add(time.nanos());
        }
        List<SimulatedNode> holders = cluster.holdersOf(shard).stream()
                .map(cluster.machines::indexOf)
                .filter(number -> number < nodes.length && nodes[number].isAwake())
                .map(number -> nodes[number])
                .toList();
        for (SimulatedNode holder : holders.isEmpty() ? awakeNodes() : holders) {
            holder.review(tables.live(shard, leads));
            leads = false;
        }
    }

    private boolean isOver() {
        boolean isBusy = network.calls() > callsWhenIdle
                || record.unfinishedCount() > 0
                || !tables.stagedKeys().isEmpty()
                || Arrays.stream(nodes).anyMatch(SimulatedNode::hasAttempts);
        if (isBusy) {
            idleSince = time.nanos();
            callsWhenIdle = network.calls();
        }
        return time.nanos() >= HEALED.plus(TIME_TO_VOTE).toNanos() && time.nanos() - idleSince >= IDLE_SPELL.toNanos();
    }
}
