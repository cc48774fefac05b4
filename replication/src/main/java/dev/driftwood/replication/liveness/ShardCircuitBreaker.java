package dev.driftwood.replication.liveness;

import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells work on this node that a shard is unavailable, so that it need not wait for the shard to find that out.
 * Thread-safe, and never blocks.
 *
 * <p>It keeps nothing for a shard, and calls none. A shard is down when its holders are silent or say that they have no leader,
 * which heartbeats tell. A call that fails or is slow proves nothing, so overload is not taken for an outage.
 *
 * <p>A shard that needs a starved node or a saturated disk for its majority still commits, but only enough to end the work that it has. New work
 * is turned away from it at once.
 *
 * <p>The breaker is a hint. A mistake makes a request wait or be refused, and cannot change an answer.
 */
public final class ShardCircuitBreaker {
    /** Longer than an election, so a shard that has no leader for this long is taken to have no majority. */
    public static final Duration OUTAGE = Duration.ofSeconds(5);

    /** If most of its holders are gone, no election will end the outage, and so new work is turned away sooner. */
    private static final Duration OUTAGE_WITHOUT_HOLDERS = Duration.ofSeconds(1);

    private static final Logger log = LoggerFactory.getLogger(ShardCircuitBreaker.class);

    /** The cluster's shards, as this node sees them. Nothing here blocks. */
    public interface Shards {
        ShardId shardFor(KeyHash key);

        /** A key of each shard that may be unavailable. */
        List<KeyHash> keysInDoubt();

        /** See {@link PeerSuspicion#outageOf}. */
        Duration outage(ShardId shard);

        /** See {@link PeerSuspicion#hasLeader}. */
        boolean hasLeader(ShardId shard);

        /** Whether most of the shard's holders cannot be heard at all. Being slow is not enough. */
        boolean looksGone(ShardId shard);

        /** Whether the shard has a majority only with a node that is starved of CPU. */
        default boolean isStarved(ShardId shard) {
            return false;
        }

        /** Whether the shard has a majority only with a node whose disk is slow. */
        default boolean needsSlowDisk(ShardId shard) {
            return false;
        }

        /** The same by the holders' very last word, and not by the last few seconds. */
        default boolean waitsForSlowDisk(ShardId shard) {
            return false;
        }

        /** See {@link CommandTimes}. */
        default Duration commandTime(ShardId shard) {
            return Duration.ZERO;
        }
    }

    /** What a shard's holders have shown. */
    public enum Status {
        /** It had a leader a moment ago. */
        ANSWERING,
        /** It commits slowly, and should be given only work that has been accepted. */
        STARVED,
        /** It is too early to tell. */
        UNKNOWN,
        /** It has had no leader for {@link ShardCircuitBreaker#OUTAGE} or longer. */
        DOWN;

        public boolean commits() {
            return this == ANSWERING || this == STARVED;
        }
    }

    private final Shards shards;
    private volatile List<KeyHash> open = List.of();

    public ShardCircuitBreaker(Shards shards) {
        this.shards = shards;
    }

    /** Whether work that needs the key's shard should give up at once. */
    public boolean isOpen(KeyHash key) {
        ShardId shard = shards.shardFor(key);
        return isStarved(shard) || isDown(shard);
    }

    /** The same for work that only reads there. Reads wait for no sync, so a shard that commits slowly still serves them. */
    public boolean refusesReaders(KeyHash key) {
        ShardId shard = shards.shardFor(key);
        return shards.isStarved(shard) || isDown(shard);
    }

    private boolean isDown(ShardId shard) {
        Duration outage = shards.outage(shard);
        return outage.compareTo(OUTAGE) >= 0
                || (outage.compareTo(OUTAGE_WITHOUT_HOLDERS) >= 0 && shards.looksGone(shard));
    }

    /** Whether it is worth asking the key's shard how accepted work has ended. A starved shard still answers that. */
    public boolean mayAnswer(KeyHash key) {
        ShardId shard = shards.shardFor(key);
        return !isDown(shard) || isStarved(shard);
    }

    /** For work that needs every shard, such as a listing. */
    public Optional<KeyHash> anyOpen() {
        return shards.keysInDoubt().stream().filter(this::isOpen).findFirst();
    }

    /** Whether any shard was unavailable at the last tick. This is cheap enough for every call. */
    public boolean isAnyOpen() {
        return !open.isEmpty();
    }

    /** Has heartbeats sent to the holders of the key's shard for the next moment, and returns what they have shown so far. */
    public Status probe(KeyHash key) {
        ShardId shard = shards.shardFor(key);
        if (isStarved(shard)) {
            return Status.STARVED;
        } else if (shards.hasLeader(shard)) {
            return Status.ANSWERING;
        }
        return shards.outage(shard).compareTo(OUTAGE) >= 0 ? Status.DOWN : Status.UNKNOWN;
    }

    /** A shard that is {@link Status#DOWN} may only be slow to elect a leader. If this holds as well, it has lost its majority. */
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
        return open.stream().filter(key -> probe(key) == Status.DOWN).count();
    }

    /** Call this a few times a second, from one thread. */
    public void tick() {
        List<KeyHash> found = shards.keysInDoubt().stream().filter(this::isOpen).toList();
        if (open.isEmpty() && !found.isEmpty()) {
            log.warn("{} is unavailable. Work that needs it is refused or waits", shards.shardFor(found.getFirst()));
        } else if (found.isEmpty() && !open.isEmpty()) {
            log.info("No shard is unavailable any more");
        }
        open = found;
    }
}
