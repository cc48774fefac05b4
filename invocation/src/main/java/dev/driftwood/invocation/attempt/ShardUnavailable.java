package dev.driftwood.invocation.attempt;

import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.replication.map.KeyHash;

/** An effect needs a shard that is known to be unavailable or overloaded, so no attempt can get past it for now. */
final class ShardUnavailable extends RuntimeException {
    private final Blocked blocked;

    ShardUnavailable(String name, KeyHash key) {
        this(Blocked.newBuilder().setName(name).setKeyHash(key.value()).build());
    }

    ShardUnavailable(Blocked blocked) {
        super(null, null, false, false);
        this.blocked = blocked;
    }

    Blocked blocked() {
        return blocked;
    }
}
