package dev.driftwood.store.commit;

import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.shard.VersionCodec;
import dev.driftwood.store.wire.Located;
import java.util.Optional;

/**
 * @param isOutOfTurn whether a {@link KeyTurn} was asked for, and another still had it when the wait was over
 */
public record KeyState(Optional<ObjectVersion> current, KeyStamp stamp, boolean isOutOfTurn) {
    public KeyState(Optional<ObjectVersion> current, KeyStamp stamp) {
        this(current, stamp, false);
    }

    /** What a write would make now. A {@link Change} may ask for it, or for a later one. */
    public long nextVersion() {
        return stamp.nextVersion();
    }

    public static KeyState of(ObjectName name, Located key) {
        return new KeyState(
                key.hasVersion() ? Optional.of(VersionCodec.decode(name, key.getVersion())) : Optional.empty(),
                KeyStamp.of(key),
                key.getIsOutOfTurn());
    }
}
