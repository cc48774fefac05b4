package dev.driftwood.invocation;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.commit.Commits;
import dev.driftwood.store.commit.KeyStamp;
import dev.driftwood.store.commit.KeyState;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** A store that has no objects, and may only be asked to look them up. */
public final class LookUps {
    /** That of every bucket. */
    public static final long BUCKET_ID = 7;

    private LookUps() {}

    public static ShardCircuitBreaker breakerOfOneHealthyShard() {
        return breakerWithASlowShardFor(Set.of());
    }

    /** All other keys are in one healthy shard. */
    public static ShardCircuitBreaker breakerWithASlowShardFor(Set<KeyHash> slowKeys) {
        return new ShardCircuitBreaker(new TwoShards(slowKeys, false));
    }

    public static ShardCircuitBreaker breakerWithADeadShardFor(Set<KeyHash> deadKeys) {
        return new ShardCircuitBreaker(new TwoShards(deadKeys, true));
    }

    /** The shard of these keys is dead or slow. */
    private record TwoShards(Set<KeyHash> impairedKeys, boolean isDead) implements ShardCircuitBreaker.Shards {
        private static final ShardId IMPAIRED = new ShardId(2);

        @Override
        public ShardId shardFor(KeyHash key) {
            return impairedKeys.contains(key) ? IMPAIRED : new ShardId(1);
        }

        @Override
        public boolean waitsForSlowDisk(ShardId id) {
            return !isDead && id.equals(IMPAIRED);
        }

        @Override
        public List<KeyHash> keysInDoubt() {
            return List.of(new KeyHash(0));
        }

        @Override
        public boolean looksGone(ShardId id) {
            return isDead && id.equals(IMPAIRED);
        }

        @Override
        public Duration outage(ShardId shard) {
            return looksGone(shard) ? ShardCircuitBreaker.OUTAGE : Duration.ZERO;
        }

        @Override
        public boolean hasLeader(ShardId shard) {
            return !looksGone(shard);
        }
    }

    public static ObjectCalls thatFirst(Consumer<Deadline> wait) {
        Class<?>[] calls = {ObjectCalls.class};
        return (ObjectCalls) Proxy.newProxyInstance(LookUps.class.getClassLoader(), calls, (_, method, arguments) -> {
            if (method.getName().equals("commits")) {
                return Proxy.newProxyInstance(
                        LookUps.class.getClassLoader(), new Class<?>[] {Commits.class}, (_, _, _) -> BUCKET_ID);
            }
            if (!List.of("open", "lookUp").contains(method.getName())) {
                throw new AssertionError("nothing should " + method.getName());
            }
            wait.accept((Deadline) arguments[1]);
            return method.getName().equals("open")
                    ? Optional.empty()
                    : new KeyState(Optional.empty(), new KeyStamp(0, false, 1));
        });
    }
}
