package dev.driftwood.invocation.simulation;

import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Waiting clients send four calls a second, and the shards' commits turn slow under them. Nothing fails. */
final class SlowCommits extends Simulation {
    static final int CALLS = 120;

    private static final Duration GAP = Duration.ofMillis(250);
    private static final Duration ONSET = Duration.ofSeconds(5);
    private static final Duration LENGTH = Duration.ofSeconds(150);
    private static final Duration ANSWER_TIME = Duration.ofSeconds(30);

    /**
     * @param sharedKeys how many keys the calls choose theirs from, or 0 if each has its own
     * @param turn the most that a function computes between two effects
     * @param slowShards of the eight
     * @param shed the share of the requests for a turn that leaders shed
     */
    record Load(
            int keysOfEach,
            int sharedKeys,
            Duration commit,
            int slowShards,
            Duration turn,
            Duration reportDelay,
            List<String> kinds,
            double shed,
            int sendsOfEach) {
        /** Each call reads and then replaces its keys. */
        Load(int keysOfEach, int sharedKeys, Duration commit) {
            this(
                    keysOfEach,
                    sharedKeys,
                    commit,
                    8,
                    Duration.ofMillis(5),
                    Duration.ZERO,
                    List.of(ScriptedFunction.UPDATES),
                    0,
                    1);
        }

        Load inShards(int slow) {
            return new Load(keysOfEach, sharedKeys, commit, slow, turn, reportDelay, kinds, shed, sendsOfEach);
        }

        Load computingFor(Duration most) {
            return new Load(keysOfEach, sharedKeys, commit, slowShards, most, reportDelay, kinds, shed, sendsOfEach);
        }

        Load reportingLateBy(Duration most) {
            return new Load(keysOfEach, sharedKeys, commit, slowShards, turn, most, kinds, shed, sendsOfEach);
        }

        /** Their commits take every path. */
        Load ofAnyFunctions() {
            return new Load(
                    keysOfEach, sharedKeys, commit, slowShards, turn, reportDelay, List.of(""), shed, sendsOfEach);
        }

        /** Every other call only appends blindly, and so takes no turn. */
        Load amongBlindAppends() {
            List<String> both = List.of(ScriptedFunction.UPDATES, ScriptedFunction.LOGS);
            return new Load(keysOfEach, sharedKeys, commit, slowShards, turn, reportDelay, both, shed, sendsOfEach);
        }

        Load withTurnsShed(double share) {
            return new Load(keysOfEach, sharedKeys, commit, slowShards, turn, reportDelay, kinds, share, sendsOfEach);
        }

        /** At once, through any gateways. */
        Load sentTwice() {
            return new Load(keysOfEach, sharedKeys, commit, slowShards, turn, reportDelay, kinds, shed, 2);
        }

        String idOf(int call) {
            return call + kinds.get(call % kinds.size());
        }
    }

    /** @param failed by the platform, and not by their functions */
    record Tally(long sent, long accepted, long failed, long late) {
        Tally plus(Tally other) {
            return new Tally(sent + other.sent, accepted + other.accepted, failed + other.failed, late + other.late);
        }

        long succeeded() {
            return accepted - failed;
        }
    }

    private final Load load;

    SlowCommits(long seed, Load load) {
        super(seed, Workload.HELD_BACK, Sabotage.NONE, 4, 8);
        this.load = load;
        reportDelay = load.reportDelay();
        shareOfTurnsShed = load.shed();
    }

    static Tally tally(int seeds, Load load, boolean countsEarlyRuns) {
        return tally(seeds, load, simulation -> simulation.countsEarlyRuns = countsEarlyRuns);
    }

    static Tally tally(int seeds, Load load, Consumer<Simulation> setUp) {
        List<Tally> tallies = Collections.synchronizedList(new ArrayList<>());
        Seeds.forEach(Seeds.FIRST, seeds, seed -> {
            var simulation = new SlowCommits(seed, load);
            setUp.accept(simulation);
            tallies.add(simulation.tallyOf(Seeds.run(seed, simulation)));
        });
        return tallies.stream().reduce(Tally::plus).orElseThrow();
    }

    private Tally tallyOf(List<Entry> ended) {
        return new Tally(
                CALLS,
                ended.size(),
                ended.stream()
                        .map(Entry::getEnding)
                        .filter(ending ->
                                ending.hasFault() && !ending.getFault().getOfFunction())
                        .count(),
                ended.stream()
                        .filter(entry -> record.endedAt(entry) - record.acceptedAt(entry) >= ANSWER_TIME.toNanos())
                        .count());
    }

    /** Late outcomes are left to the {@link Tally}, so that they can be counted. */
    @Override
    List<Entry> run() {
        Arrays.setAll(nodes, _ -> new SimulatedNode(this));
        List<String> keys = IntStream.range(0, load.sharedKeys() > 0 ? load.sharedKeys() : CALLS * load.keysOfEach())
                .mapToObj(i -> "sim/" + i)
                .toList();
        keys.forEach(tables::create);
        IntStream.range(0, CALLS)
                .forEach(call -> time.after(GAP.multipliedBy(call), () -> send(call, keysOf(call, keys))));
        time.after(
                ONSET,
                () -> network.commitIn(shard -> shard.value() <= load.slowShards() ? load.commit() : Duration.ZERO));
        tick();
        time.run(LENGTH.multipliedBy(2));
        return checkPromises(record::endedAt);
    }

    private void send(int call, List<String> keys) {
        for (int sends = 0; sends < load.sendsOfEach(); sends++) {
            anyNode().send(request(load.idOf(call), keys), () -> {});
        }
    }

    private List<String> keysOf(int call, List<String> keys) {
        if (load.sharedKeys() == 0) {
            return keys.subList(call * load.keysOfEach(), (call + 1) * load.keysOfEach());
        }
        List<String> shuffled = new ArrayList<>(keys);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, load.keysOfEach());
    }

    @Override
    void compute(SimulatedNode node) {
        time.sleep(network.upTo(load.turn()));
    }

    @Override
    boolean looksDown(ShardId shard) {
        return false;
    }

    private void tick() {
        tickNodes();
        network.shards().forEach(shard -> nodes[shard.value() % nodes.length].review(tables.live(shard, true)));
        if (time.nanos() < LENGTH.toNanos()) {
            time.after(TICK, this::tick);
        }
    }
}
