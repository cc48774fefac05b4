package dev.driftwood.store.commit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.Command;
import java.util.Collection;
import java.util.List;

/**
 * The shards that have refused this node's commits for lack of room. Thread-safe.
 *
 * <p>A transaction that such a shard decides can be neither committed nor barred by anybody else, so none is begun until the shard has
 * taken a command again.
 */
final class FullShards {
    private static final int MOST_REMEMBERED = 16_384;
    private static final Command NOTHING = Command.newBuilder()
            .setSeveral(Command.getDefaultInstance().getSeveral())
            .build();

    private final ShardPort shards;
    private final Cache<ShardId, Boolean> suspects = Caffeine.newBuilder()
            .maximumSize(MOST_REMEMBERED)
            .executor(Runnable::run)
            .build();

    FullShards(ShardPort shards) {
        this.shards = shards;
    }

    void suspect(KeyHash key) {
        suspects.put(shards.shardOf(key), true);
    }

    /** @throws StoreException.DiskFull if the shard of one of the keys is still full */
    void requireRoom(Collection<Change> changes, Deadline deadline) {
        for (Change change : suspects.estimatedSize() == 0 ? List.<Change>of() : changes) {
            KeyHash key = change.name().hash();
            if (suspects.getIfPresent(shards.shardOf(key)) != null) {
                var _ = shards.propose(key, NOTHING, deadline);
                suspects.invalidate(shards.shardOf(key));
            }
        }
    }
}
