package dev.driftwood.invocation.simulation;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.liveness.CommandTimes;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Calls to shards, which are taken to be linearizable. A call may be lost, lose its reply, or land much later. */
final class Network {
    static final Duration LATEST_ARRIVAL = Duration.ofSeconds(40);

    static final Duration PATIENCE = Duration.ofSeconds(6);

    private record Split(ShardId parent, long knownAt) {}

    private final Timeline time;
    private final Random random;
    private final Map<ShardId, Long> downUntil = new HashMap<>();
    private final Map<ShardId, Long> downSince = new HashMap<>();
    private final Map<ShardId, HashRange> ranges = new LinkedHashMap<>();
    private final NavigableMap<Long, ShardId> byFirstHash = new TreeMap<>();
    private final Map<ShardId, Split> splitsByChild = new HashMap<>();
    private final Map<KeyHash, ShardId> dealt = new HashMap<>();
    private Predicate<ShardId> hasMajority = _ -> true;
    private final Map<ShardId, SimulatedLog> logs = new HashMap<>();
    private Function<ShardId, Duration> commitTime = _ -> Duration.ZERO;
    private final Map<Timeline.Life, CommandTimes> commandTimes = new HashMap<>();
    private final Map<ShardId, Long> fullUntil = new HashMap<>();
    private double lossRate;
    private long calls;

    Network(Timeline time, Random random, int shards) {
        this.time = time;
        this.random = random;
        long width = Long.divideUnsigned(-1L, shards);
        for (int i = 0; i < shards; i++) {
            long first = Long.MIN_VALUE + i * width;
            ranges.put(new ShardId(i + 1), new HashRange(first, i + 1 < shards ? first + width - 1 : Long.MAX_VALUE));
            byFirstHash.put(first, new ShardId(i + 1));
        }
    }

    /** Gives the key to a shard whatever its hash, so none may split afterwards. */
    void deal(String key) {
        dealt.put(KeyHash.of(key), new ShardId(1 + Math.floorMod(key.hashCode(), ranges.size())));
    }

    List<ShardId> shards() {
        return List.copyOf(ranges.keySet());
    }

    HashRange rangeOf(ShardId shard) {
        return Objects.requireNonNull(ranges.get(shard));
    }

    ShardId shardOf(GroupRecipient to) {
        if (to instanceof KeyHash hash && dealt.containsKey(hash)) {
            return dealt.get(hash);
        }
        return to instanceof KeyHash hash
                ? Objects.requireNonNull(byFirstHash.floorEntry(hash.value())).getValue()
                : (ShardId) to;
    }

    /** By the nodes' maps, which learn of a split only some time later. */
    ShardId believedShardOf(KeyHash key) {
        ShardId shard = shardOf(key);
        for (Split split; (split = splitsByChild.get(shard)) != null && split.knownAt() > time.nanos(); ) {
            shard = split.parent();
        }
        return shard;
    }

    /** Returns the shard that has the upper half. Calls that are on their way follow their keys. */
    ShardId split(ShardId parent) {
        var child = new ShardId(ranges.size() + 1);
        ranges.put(child, rangeOf(parent).upperHalf());
        ranges.put(parent, rangeOf(parent).lowerHalf());
        byFirstHash.put(rangeOf(child).first(), child);
        splitsByChild.put(child, new Split(parent, time.nanos() + upTo(PATIENCE).toNanos()));
        return child;
    }

    void loseCalls(double rate) {
        lossRate = rate;
    }

    /** For the entries that begin from now on. */
    void commitIn(Function<ShardId, Duration> time) {
        commitTime = time;
    }

    /** A commit takes about three syncs, and a disk is slow from 0.3 s. */
    boolean needsSlowDisk(ShardId shard) {
        return commitTime.apply(shard).toSeconds() >= 1;
    }

    /** As the node has measured it. */
    Duration commandTime(Timeline.Life node, ShardId shard) {
        return timesAt(node).of(shard, () -> needsSlowDisk(shard));
    }

    Duration commitTimeAt(KeyHash key) {
        return commitTime.apply(shardOf(key));
    }

    private CommandTimes timesAt(Timeline.Life node) {
        return commandTimes.computeIfAbsent(node, _ -> new CommandTimes(time::nanos));
    }

    void takeDown(ShardId shard, Duration duration) {
        downUntil.merge(shard, time.nanos() + duration.toNanos(), Math::max);
    }

    /** For so long its leader refuses every command, and still answers queries. */
    void fill(ShardId shard, Duration duration) {
        fullUntil.put(shard, time.nanos() + duration.toNanos());
    }

    boolean isUp(ShardId shard) {
        return downUntil.getOrDefault(shard, 0L) <= time.nanos() && hasMajority.test(shard);
    }

    /** Lets a simulation of the machines decide which shards are up. */
    void serveOnlyWhile(Predicate<ShardId> condition) {
        hasMajority = condition;
    }

    <T> T change(GroupRecipient shard, Deadline patience, Supplier<T> apply) throws NotApplied, OutcomeUnknown {
        reach(shard, patience);
        if (fullUntil.getOrDefault(shardOf(shard), 0L) > time.nanos()) {
            throw new NotApplied.NoRoom("the disks of " + shard + " are full");
        } else if (loses()) {
            if (random.nextBoolean()) {
                time.after(upTo(random.nextBoolean() ? LATEST_ARRIVAL : Duration.ofSeconds(1)), () -> {
                    var _ = apply.get();
                });
            }
            time.sleep(upTo(Duration.ofSeconds(2)));
            throw new OutcomeUnknown("the leader vanished");
        }
        awaitCommit(shardOf(shard), patience, apply);
        T result = apply.get();
        time.sleep(latency());
        return result;
    }

    /** A command whose caller runs out of patience is committed all the same. */
    private void awaitCommit(ShardId shard, Deadline patience, Supplier<?> apply) throws OutcomeUnknown {
        Duration wait =
                logs.computeIfAbsent(shard, _ -> new SimulatedLog()).append(time.nanos(), commitTime.apply(shard));
        try (var sent = timesAt(time.callersLife()).begin(shard)) {
            if (wait.compareTo(patience.remaining()) > 0) {
                time.after(wait, () -> {
                    var _ = apply.get();
                });
                time.sleep(patience.remaining());
                sent.noteTimeout();
                throw new OutcomeUnknown("the leader did not answer in time");
            } else if (wait.isPositive()) {
                time.sleep(wait);
            }
            sent.noteAnswer();
        }
    }

    <T> T ask(GroupRecipient shard, Deadline patience, Supplier<T> read) throws NotApplied {
        reach(shard, patience);
        T result = read.get();
        time.sleep(latency());
        return result;
    }

    /** Every node asks about every shard at each tick, so no end of an outage is missed. */
    boolean hasLeader(ShardId shard) {
        if (isUp(shard)) {
            downSince.remove(shard);
        } else {
            downSince.putIfAbsent(shard, time.nanos());
        }
        return !downSince.containsKey(shard);
    }

    Duration outageOf(ShardId shard) {
        return Duration.ofNanos(time.nanos() - downSince.getOrDefault(shard, time.nanos()));
    }

    /** How many calls have been made to shards. */
    long calls() {
        return calls;
    }

    private void reach(GroupRecipient shard, Deadline patience) throws NotApplied {
        calls++;
        time.sleep(latency());

        while (!isUp(shardOf(shard))) {
            if (patience.hasPassed()) {
                throw new NotApplied(shard + " has no majority");
            }
            time.sleep(Duration.ofMillis(500));
        }
        if (loses()) {
            throw new NotApplied(shard + " is cut off from here");
        }
    }

    Deadline patience() {
        return Deadline.after(time, PATIENCE);
    }

    long now() {
        return time.nanos();
    }

    boolean loses() {
        return random.nextDouble() < lossRate;
    }

    Duration latency() {
        return upTo(Duration.ofMillis(random.nextInt(10) == 0 ? 200 : 5));
    }

    Duration upTo(Duration most) {
        return Duration.ofNanos(random.nextLong(most.toNanos()));
    }
}
