package dev.driftwood.replication.liveness;

import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells work on this node that a shard is unavailable, so that it need not wait for the shard to find that out.
 * Thread-safe, and never blocks.
 *
 * <p>A shard is probed when a call to it has failed, when most of its holders look dead or overloaded, or when a caller
 * asks for a probe. However much work waits for a shard, this node has one probe of it in flight, and probes follow each
 * other until one is answered. A healthy shard is never probed and takes no memory here.
 *
 * <p>A shard that needs a starved node or a saturated disk for its majority still commits, but only enough to end the work that it has. New work
 * is turned away from it at once, and it is not probed, since probes would use up what little it can do.
 *
 * <p>The breaker is a hint. A mistake makes a request wait or be refused, and cannot change an answer.
 */
public final class ShardCircuitBreaker {
    /** Longer than an election, so a shard that is silent for this long is taken to have no majority. */
    public static final Duration OUTAGE = Duration.ofSeconds(5);

    /** If most of its holders look down, or a call has waited that long in vain, a shorter silence is enough to turn new work away. */
    private static final Duration CORROBORATED_SILENCE = Duration.ofSeconds(1);

    /** Calls show which shards are in trouble. So many more are looked at in each tick, in turn, whatever the cluster's size. */
    static final int SHARDS_SURVEYED = 64;

    private static final Duration ANSWER_LIFE = Duration.ofSeconds(1);
    private static final Logger log = LoggerFactory.getLogger(ShardCircuitBreaker.class);

    /** The cluster's shards, as this node sees them. */
    public interface Shards {
        ShardId shardFor(KeyHash key);

        /** A view, which costs nothing to get. */
        List<KeyHash> oneKeyOfEach();

        /** Whether a majority of the shard's holders is suspected of being dead, cut off or starved. Never blocks. */
        boolean looksDown(ShardId shard);

        /** Whether most of the shard's holders cannot be heard at all. Being slow is not enough. Never blocks. */
        default boolean looksGone(ShardId shard) {
            return looksDown(shard);
        }

        /** Whether the shard has a majority only with a node that is starved of CPU. Never blocks. */
        default boolean isStarved(ShardId shard) {
            return false;
        }

        /** Whether the shard has a majority only with a node whose disk is slow. Never blocks. */
        default boolean needsSlowDisk(ShardId shard) {
            return false;
        }

        /** The same by the holders' very last word, and not by the last few seconds. Never blocks. */
        default boolean waitsForSlowDisk(ShardId shard) {
            return false;
        }

        /** See {@link CommandTimes}. Never blocks. */
        default Duration commandTime(ShardId shard) {
            return Duration.ZERO;
        }

        /** Whether a linearizable read of the key's shard succeeds within {@code patience}. */
        boolean answers(KeyHash key, Duration patience);
    }

    /** What the probes of a shard have shown. */
    public enum Status {
        /** It answered a probe a moment ago. */
        ANSWERING,
        /** It commits slowly, and should be given only work that has been accepted. */
        STARVED,
        /** A probe is under way, and it is too early to tell. */
        UNKNOWN,
        /** It has answered no probe for {@link ShardCircuitBreaker#OUTAGE} or longer. */
        DOWN;

        public boolean commits() {
            return this == ANSWERING || this == STARVED;
        }
    }

    private final Shards shards;
    private final Executor tasks;
    private final LongSupplier nanoTime;
    private final Map<ShardId, Circuit> circuits = new ConcurrentHashMap<>();
    private volatile @Nullable Boolean wasAnyOpenThisTick;

    /** A key of each shard that was starved when it was last asked about. Such a shard has no circuit. */
    private final Map<ShardId, KeyHash> starved = new ConcurrentHashMap<>();

    private final AtomicLong ticks = new AtomicLong();

    public ShardCircuitBreaker(Shards shards, Executor tasks, LongSupplier nanoTime) {
        this.shards = shards;
        this.tasks = tasks;
        this.nanoTime = nanoTime;
    }

    /** Whether work that needs the key's shard should give up at once. */
    public boolean isOpen(KeyHash key) {
        ShardId shard = shards.shardFor(key);
        if (isStarved(shard)) {
            starved.put(shard, key);
            return true;
        }
        boolean looksDown = shards.looksDown(shard);
        Circuit circuit = looksDown ? circuitOf(key) : circuits.get(shard);
        return circuit != null
                && (circuit.status() == Status.DOWN
                        || ((looksDown || circuit.hasKeptACallWaiting) && circuit.isSilentFor(CORROBORATED_SILENCE)));
    }

    /** Call it before a call to the key's shard, and run what it returns if the shard did not answer that call. */
    public Runnable watchCall(KeyHash key) {
        long beganAt = nanoTime.getAsLong();
        return () -> {
            if (probe(key) != Status.STARVED && nanoTime.getAsLong() - beganAt >= OUTAGE.toNanos()) {
                circuitOf(key).hasKeptACallWaiting = true;
            }
        };
    }

    /** Whether it is worth asking the key's shard how accepted work has ended. A starved shard still answers that. */
    public boolean mayAnswer(KeyHash key) {
        return isStarved(shards.shardFor(key)) || !isOpen(key);
    }

    /** For work that needs every shard, such as a listing. */
    public Optional<KeyHash> anyOpen() {
        return keysToSurvey().stream().filter(this::isOpen).findFirst();
    }

    /** This tick's part of all the shards, and those that are known to be in trouble. */
    private List<KeyHash> keysToSurvey() {
        List<KeyHash> all = shards.oneKeyOfEach();
        if (all.size() <= SHARDS_SURVEYED) {
            return all;
        }
        List<KeyHash> keys = new ArrayList<>(starved.values());
        circuits.values().forEach(circuit -> keys.add(circuit.key));
        long first = ticks.get() * SHARDS_SURVEYED;
        for (int i = 0; i < SHARDS_SURVEYED; i++) {
            keys.add(all.get(Math.floorMod(first + i, all.size())));
        }
        return keys;
    }

    /** Whether any shard is unavailable. It finds that out at most once a tick, so this is cheap enough for every call. */
    public boolean isAnyOpen() {
        Boolean known = wasAnyOpenThisTick;
        if (known == null) {
            // Each is asked about, because asking is what starts its probe.
            known = !keysToSurvey().stream().filter(this::isOpen).toList().isEmpty();
            wasAnyOpenThisTick = known;
        }
        return known;
    }

    /** Starts to probe the key's shard, unless that is under way or has just been answered. */
    public Status probe(KeyHash key) {
        return isStarved(shards.shardFor(key)) ? Status.STARVED : circuitOf(key).status();
    }

    /** A shard that is {@link Status#DOWN} may only be very slow. If this holds as well, it has lost its majority. */
    public boolean holdersLookGone(KeyHash key) {
        return holdersLookGone(shards.shardFor(key));
    }

    public boolean holdersLookGone(ShardId shard) {
        return shards.looksGone(shard);
    }

    /** Whether the key's shard has its majority, and a slow disk in it. Its silence is then no outage. */
    public boolean isOnlySlow(KeyHash key) {
        return shards.needsSlowDisk(shards.shardFor(key)) && !holdersLookGone(key);
    }

    /** Whether a commit of the key's shard would wait for a slow disk just now. */
    public boolean waitsForSlowDisk(KeyHash key) {
        return shards.waitsForSlowDisk(shards.shardFor(key));
    }

    /** Of CPU, or of the time of a slow disk. */
    public boolean isStarved(ShardId shard) {
        return shards.isStarved(shard)
                || (shards.commandTime(shard).compareTo(OUTAGE) >= 0
                        && shards.needsSlowDisk(shard)
                        && !shards.looksGone(shard));
    }

    public long shardsDown() {
        return circuits.values().stream()
                .filter(circuit -> circuit.status() == Status.DOWN)
                .count();
    }

    /** Call this a few times a second. */
    public void tick() {
        wasAnyOpenThisTick = null;
        ticks.incrementAndGet();
        starved.keySet().removeIf(shard -> !isStarved(shard));
        circuits.values().removeIf(circuit -> circuit.isStale() || isStarved(circuit.shard));
        circuits.values().forEach(Circuit::probeIfIdle);
    }

    private Circuit circuitOf(KeyHash key) {
        Circuit circuit = circuits.compute(
                shards.shardFor(key),
                (shard, known) -> known == null || known.isStale() ? new Circuit(shard, key) : known);
        circuit.probeOnce();
        return circuit;
    }

    /** One shard, from its first probe until shortly after the first that it answers. */
    private final class Circuit {
        private final ShardId shard;
        private final KeyHash key;
        private final long silentSince = nanoTime.getAsLong();
        private volatile boolean hasKeptACallWaiting;
        private boolean isProbing;
        private boolean hasFailed;
        private boolean hasAnswered;
        private long answeredAt;

        Circuit(ShardId shard, KeyHash key) {
            this.shard = shard;
            this.key = key;
        }

        /** A probe must have failed as well, because time also passes while this node itself is paused. */
        synchronized Status status() {
            if (hasAnswered) {
                return Status.ANSWERING;
            }
            return hasFailed && isSilentFor(OUTAGE) ? Status.DOWN : Status.UNKNOWN;
        }

        synchronized boolean isSilentFor(Duration duration) {
            return !hasAnswered && nanoTime.getAsLong() - silentSince >= duration.toNanos();
        }

        synchronized boolean isStale() {
            return hasAnswered && nanoTime.getAsLong() - answeredAt > ANSWER_LIFE.toNanos();
        }

        /** Only the tick repeats a probe, so that probes that fail at once come no faster than it does. */
        synchronized void probeOnce() {
            if (!hasFailed) {
                probeIfIdle();
            }
        }

        synchronized void probeIfIdle() {
            if (!isProbing && !hasAnswered) {
                isProbing = true;
                tasks.execute(this::probe);
            }
        }

        private void probe() {
            boolean answered = false;
            try {
                answered = shards.answers(key, OUTAGE);
            } finally {
                note(answered);
            }
        }

        private synchronized void note(boolean answered) {
            if (answered && status() == Status.DOWN) {
                log.info("{} answers again", shard);
            } else if (!answered && !hasFailed) {
                log.warn("{} does not answer. Work that needs it is refused or waits", shard);
            }
            isProbing = false;
            hasFailed |= !answered;
            hasAnswered = answered;
            answeredAt = nanoTime.getAsLong();
        }
    }
}
