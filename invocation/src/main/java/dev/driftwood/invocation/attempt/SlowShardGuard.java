package dev.driftwood.invocation.attempt;

import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps a shard that needs a slow disk from making other shards' callers wait. An attempt holds its keys until its home and all
 * of their shards have taken their steps, so one slow step would hold up every rival at every one of those keys. Where all
 * shards are slow alike, it stops nobody.
 */
record SlowShardGuard(ShardCircuitBreaker breaker, KeyHash home) {
    /** @throws ShardUnavailable if one of the keys is in a quick shard, and another or the home is in a slow one */
    void checkMayHold(List<String> keys) {
        List<String> slow = keys.stream().filter(this::isSlow).toList();
        if (slow.size() == keys.size()) {
            return;
        } else if (!slow.isEmpty()) {
            throw new ShardUnavailable(slow.getFirst(), KeyHash.of(slow.getFirst()));
        } else if (breaker.waitsForSlowDisk(home)) {
            throw new ShardUnavailable("this invocation's record", home);
        }
    }

    /**
     * Calls that are late at a key have their whole function shed, and a slow shard's queue would make them all late.
     *
     * @throws ShardUnavailable if the key is in a slow shard, and the home is not
     */
    void checkMayQueue(String key) {
        if (isSlow(key) && !breaker.waitsForSlowDisk(home)) {
            throw new ShardUnavailable(key, KeyHash.of(key));
        }
    }

    /** @throws ShardUnavailable if the key's shard has time only for work that has been accepted */
    void checkTakesNewWork(String key, boolean isWritten) {
        KeyHash hash = KeyHash.of(key);
        if (isWritten ? breaker.isOpen(hash) : breaker.refusesReaders(hash)) {
            throw new ShardUnavailable(key, hash);
        }
    }

    /** Whether neither the home nor the shard of any of these keys is known to be down. */
    boolean mayAllAnswer(Stream<String> keys) {
        return breaker.mayAnswer(home) && keys.map(KeyHash::of).allMatch(breaker::mayAnswer);
    }

    private boolean isSlow(String key) {
        return breaker.waitsForSlowDisk(KeyHash.of(key));
    }
}
