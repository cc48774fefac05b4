package dev.driftwood.store.commit;

import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.StoreException;
import java.util.Optional;

/** The cause of a {@link StoreException} at a key whose own shard is well: it has a row, and the shard that decides that is silent. */
public final class DeciderSilent extends Exception {
    private final long decider;

    DeciderSilent(Round round, StoreException silence) {
        super(silence.getMessage(), silence, false, false);
        decider = round.decidedAt().orElse(round.home()).value();
    }

    /** A hash in the shard that has to answer before the failed call can succeed, if that is not the shard of its own key. */
    public static Optional<KeyHash> shardBehind(StoreException failure) {
        return failure.getCause() instanceof DeciderSilent silent
                ? Optional.of(new KeyHash(silent.decider))
                : Optional.empty();
    }
}
