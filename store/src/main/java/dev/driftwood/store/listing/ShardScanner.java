package dev.driftwood.store.listing;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;

/** A linearizable scan of the shard that has the hash. */
public interface ShardScanner {
    Scanned scan(KeyHash hash, Scan scan, Deadline deadline);
}
