package dev.driftwood.store.commit;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.ListReceipts;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.ReceiptPage;
import java.util.List;
import java.util.function.Function;

/** All that a commit needs of the world, so that a simulator can stand in for it. Calls throw a {@link StoreException} if they fail. */
public interface ShardPort {
    /** By this node's map, which may not have heard of a split. */
    ShardId shardOf(KeyHash key);

    /** The command may be applied any number of times, even after this has returned or failed. */
    Applied propose(KeyHash key, Command command, Deadline deadline);

    /** A linearizable look-up that leaves the key's rows unresolved. */
    Located locate(KeyHash key, Locate locate, Deadline deadline);

    /** It is linearizable too. */
    ReceiptPage listReceipts(KeyHash key, ListReceipts query, Deadline deadline);

    /** Returns the results in the order of the items, or throws what one of them threw. */
    <T, R> List<R> inParallel(List<T> items, Function<T, R> work);
}
