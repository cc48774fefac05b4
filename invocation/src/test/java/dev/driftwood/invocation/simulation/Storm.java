package dev.driftwood.invocation.simulation;

import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.ObjectName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A small cluster under a storm of faults, and then in the calm after it. */
final class Storm extends Simulation {
    private static final List<String> KEYS = List.of("sim/a", "sim/b", "sim/c", "sim/d");
    private static final String POISON = "invocation-1";
    private static final int POISONED_EVERY = 16;
    private static final int NODES = 3;
    private static final int SHARDS = 3;
    private static final int INVOCATIONS = 8;
    private static final int MOST_SPLITS = 6;
    private static final Duration LONGEST_FREEZE = Duration.ofSeconds(2);
    private static final Duration STORM = Duration.ofSeconds(12);
    private static final Duration LONGEST_OUTAGE = Duration.ofSeconds(35);
    private static final int PLAIN_AMONG_ROUTED = 2;
    private static final int UNLOCKED_AMONG_LOCKING = 2;

    /** A client comes at one step of a commit in so many, and one client in so many writes. */
    private static final int CLIENT_ODDS = 4;

    /** No message and no paused node outlasts a record. */
    private static final Duration EXPIRY = Duration.ofSeconds(100);

    private static final Duration END_OF_TIME = Duration.ofMinutes(3);

    private final int[] leaders = new int[SHARDS + MOST_SPLITS];
    private final double crashRate;
    private final boolean hasPoison;
    private long calmSince = STORM.toNanos();

    Storm(long seed, Workload workload, Sabotage sabotage) {
        super(seed, workload, sabotage, NODES, SHARDS);
        crashRate = random.nextDouble(0.1);
        hasPoison = seed % POISONED_EVERY == POISONED_EVERY - 1;
    }

    private String idOf(int number) {
        boolean forks = workload == Workload.FORKING && number > 0;
        boolean locks = number >= (workload == Workload.LOCKING ? UNLOCKED_AMONG_LOCKING : INVOCATIONS - 1);
        String plain =
                "invocation-" + number + (forks ? ScriptedFunction.FORKS : "") + (locks ? ScriptedFunction.LOCKS : "");
        return workload == Workload.ROUTED && number >= PLAIN_AMONG_ROUTED
                ? InvocationIds.routed(plain, KEYS.getFirst())
                : plain;
    }

    private void planRefusals() {
        forAMoment(isGone -> isBucketGone = isGone);
        forAMoment(tables::setCramped);
    }

    private void forAMoment(Consumer<Boolean> setFault) {
        Duration start = network.upTo(STORM);
        time.after(start, () -> setFault.accept(true));
        time.after(start.plus(network.upTo(Duration.ofSeconds(1))), () -> setFault.accept(false));
    }

    private void planExpiry(List<String> ids) {
        time.after(EXPIRY, () -> {
            homes.expireAll();
            record.expired();
            ids.forEach(this::sendAndResend);
        });
    }

    /** One resend in four names another first key, so it is another request, or has a hint that is wrong. */
    private List<String> keysOfASend() {
        List<String> keys = new ArrayList<>(KEYS);
        if (workload == Workload.ROUTED && random.nextInt(4) == 0) {
            Collections.rotate(keys, 1 + random.nextInt(KEYS.size() - 1));
        }
        return keys;
    }

    private void planSplits() {
        for (int splits = 1 + random.nextInt(MOST_SPLITS); splits > 0; splits--) {
            time.after(network.upTo(STORM), this::split);
        }
    }

    @Override
    List<Entry> run() {
        List<String> ids = IntStream.range(0, INVOCATIONS).mapToObj(this::idOf).toList();
        if (workload == Workload.ACCEPTED_FIRST) {
            ids.forEach(network::deal);
            KEYS.forEach(network::deal);
            ScriptedFunction.LOCK_NAMES.forEach(network::deal);
        } else if (workload == Workload.SPLITTING || workload == Workload.ROUTED || workload == Workload.LOCKING) {
            planSplits();
        }
        if (workload == Workload.ROUTED) {
            planExpiry(ids);
        }
        if (workload == Workload.ROUTED || workload == Workload.SPLITTING) {
            planRefusals();
        }
        Arrays.setAll(nodes, _ -> new SimulatedNode(this));
        KEYS.forEach(tables::create);
        ScriptedFunction.LOCK_NAMES.forEach(tables::watch);
        homes.afterEachStepOfACommit(this::maybeBringAClient);
        ids.forEach(this::sendAndResend);
        network.loseCalls(random.nextDouble(0.25));
        time.after(STORM, () -> network.loseCalls(0));
        for (int faults = random.nextInt(16); faults > 0; faults--) {
            time.after(network.upTo(STORM), this::strike);
        }
        tick();
        time.run(END_OF_TIME.plus(Network.LATEST_ARRIVAL));
        return checkPromises(_ -> calmSince);
    }

    /** Clients who came at any time would hardly ever meet a commit that is half done. */
    private void maybeBringAClient() {
        if (random.nextInt(CLIENT_ODDS) > 0) {
            return;
        }
        List<String> keys = new ArrayList<>(KEYS);
        Collections.shuffle(keys, random);
        boolean writes = random.nextInt(CLIENT_ODDS) == 0 && time.nanos() < STORM.toNanos();
        boolean lists = random.nextBoolean();
        anyNode().useStore(store -> {
            time.sleep(network.latency());
            if (writes) {
                store.put(keys.getLast());
            }
            var _ = time.inParallel(keys, key -> {
                if (lists) {
                    store.listAt(KeyHash.of(key));
                } else {
                    var _ = store.look(ObjectName.parse(key));
                }
                return key;
            });
        });
    }

    /** Crashes come between an effect and the resume, where they hurt most. */
    @Override
    void compute(SimulatedNode node) {
        if (time.nanos() < STORM.toNanos() && random.nextDouble() < crashRate) {
            restart(Arrays.asList(nodes).indexOf(node));
        }
        time.sleep(network.upTo(Duration.ofMillis(300)));
    }

    /** Chance alone hardly ever costs an invocation all of its attempts. */
    @Override
    boolean isPoison(Request request) {
        return hasPoison && request.getId().equals(POISON);
    }

    /** In the storm, suspicion may be wrong both ways. */
    @Override
    boolean looksDown(ShardId shard) {
        return network.isUp(shard) == network.loses();
    }

    private void sendAndResend(String id) {
        Duration first = network.upTo(STORM.dividedBy(2));
        for (int sends = 1 + random.nextInt(3); sends > 0; sends--) {
            Duration gap = network.upTo(random.nextBoolean() ? Duration.ofMillis(5) : STORM.dividedBy(2));
            time.after(first.plus(gap), () -> {
                Request request = request(id, keysOfASend());
                anyNode().send(request, () -> {});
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
                        time.nanos() + network.upTo(LONGEST_OUTAGE).toNanos();
            case 2 -> {
                Duration outage = network.upTo(LONGEST_OUTAGE);
                network.takeDown(anyShard(), outage);
                calmSince = Math.max(calmSince, time.nanos() + outage.toNanos());
            }
            case 3 -> tables.collectGarbage();
            case 4 -> leaders[anyShard().value() - 1] = node;
            default -> KEYS.forEach(key -> nodes[node].useStore(store -> store.put(key)));
        }
    }

    /** A split is no excuse for a late answer, so the calm does not wait for it. */
    private void split() {
        ShardId parent = anyShard();
        if (network.isUp(parent)) {
            ShardId child = network.split(parent);
            tables.split(parent, child);
            Duration freeze = network.upTo(LONGEST_FREEZE);
            List.of(parent, child).forEach(half -> network.takeDown(half, freeze));
        }
    }

    private ShardId anyShard() {
        return new ShardId(1 + random.nextInt(network.shards().size()));
    }

    private void tick() {
        if (awakeNodes().size() <= NODES / 2) {
            calmSince = Math.max(calmSince, time.nanos());
        }
        tickNodes();
        if (sabotage != Sabotage.NEVER_RECOVER) {
            for (int shard = 0; shard < network.shards().size(); shard++) {
                review(shard);
            }
        }
        // An acceptance that was lost in the storm can still land, until the latest arrival.
        boolean isBusy = time.nanos()
                        < (workload == Workload.ROUTED
                                        ? EXPIRY.plus(STORM).plusSeconds(3)
                                        : STORM.plus(Network.LATEST_ARRIVAL))
                                .plus(TICK)
                                .toNanos()
                || record.unfinishedCount() > 0
                || !tables.stagedKeys().isEmpty();
        if (isBusy && time.nanos() < END_OF_TIME.toNanos()) {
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
            Replica view = tables.snapshot(shard, (i == leaders[index] && network.isUp(shard)) || network.loses());
            time.after(network.latency(), () -> {
                if (node.isAwake()) {
                    node.review(view);
                }
            });
        }
    }
}
