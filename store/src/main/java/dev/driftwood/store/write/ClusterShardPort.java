package dev.driftwood.store.write;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.ShardPort;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.ListReceipts;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.ReceiptPage;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** The real shards, as a commit sees them. */
public record ClusterShardPort(UploadResources node) implements ShardPort {
    private static final int CALLS_AT_ONCE = 64;

    @Override
    public ShardId shardOf(KeyHash key) {
        return node.shards().of(key);
    }

    @Override
    public Applied propose(KeyHash key, Command command, Deadline deadline) {
        return new RetryingProposer(node, key, () -> deadline).sendAlone(command);
    }

    @Override
    public Located locate(KeyHash key, Locate locate, Deadline deadline) {
        return node.shards().locate(key, locate, deadline);
    }

    @Override
    public ReceiptPage listReceipts(KeyHash key, ListReceipts query, Deadline deadline) {
        return node.shards().listReceipts(key, query, deadline);
    }

    @Override
    public <T, R> List<R> inParallel(List<T> items, Function<T, R> work) {
        return items.size() <= 1
                ? items.stream().map(work).toList()
                : items.stream()
                        .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, work))
                        .toList();
    }
}
