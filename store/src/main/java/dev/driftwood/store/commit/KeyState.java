package dev.driftwood.store.commit;

import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.VersionCodec;
import dev.driftwood.store.wire.Located;
import java.util.Optional;

/** A key's current version, with what a commit needs in order to check it. */
public record KeyState(Optional<ObjectVersion> current, KeyStamp stamp) {
    /** What a write would make now. A {@link Change} may ask for it, or for a later one. */
    public long nextVersion() {
        return stamp.nextVersion();
    }

    public static KeyState of(ObjectName name, Located key) {
        if (key.getVersion().getHasLostMetadata()) {
            throw new StoreException.Unavailable(
                    "the metadata of " + name + " is lost, so this version can only be replaced or deleted", null);
        }
        return new KeyState(
                key.hasVersion() ? Optional.of(VersionCodec.decode(name, key.getVersion())) : Optional.empty(),
                KeyStamp.of(key));
    }
}
