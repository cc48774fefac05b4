package dev.driftwood.store.commit;

import dev.driftwood.store.wire.Located;

/**
 * Tells one state of a key from every other.
 *
 * @param version that of the object, or of the delete that removed it, or 0 if the shard remembers no write to the key
 * @param nextVersion what a write would make now. It alone tells apart two states in which the shard remembers no write
 */
public record KeyStamp(long version, boolean exists, long nextVersion) {
    /** Whether a reader would find the same in both states. */
    boolean readsAs(KeyStamp other) {
        return exists == other.exists && (!exists || version == other.version);
    }

    static KeyStamp of(Located key) {
        return new KeyStamp(key.getLastNumber(), key.hasVersion(), key.getNextNumber());
    }
}
