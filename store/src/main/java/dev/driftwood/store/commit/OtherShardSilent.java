package dev.driftwood.store.commit;

import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.StoreException;
import java.util.Optional;

/** The cause of a {@link StoreException} at a key whose own shard may be well, but which needs another that is silent. */
public final class OtherShardSilent extends Exception {
    private final long hash;
    private final String holding;

    OtherShardSilent(Transaction transaction, StoreException silence) {
        this(transaction.decider(), "another commit to one of its objects", silence);
    }

    public OtherShardSilent(KeyHash shard, String holding, Exception silence) {
        super(silence.getMessage(), silence, false, false);
        this.hash = shard.value();
        this.holding = holding;
    }

    public static Optional<OtherShardSilent> behind(StoreException failure) {
        return failure.getCause() instanceof OtherShardSilent silent ? Optional.of(silent) : Optional.empty();
    }

    /** A hash in the shard that has to answer before the failed call can succeed. */
    public KeyHash shard() {
        return new KeyHash(hash);
    }

    /** What that shard holds, in words for a caller. */
    public String holding() {
        return holding;
    }
}
