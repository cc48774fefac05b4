package dev.driftwood.store.commit;

import dev.driftwood.store.object.ObjectName;
import java.util.List;
import java.util.Optional;

/**
 * One key's part in a commit.
 *
 * @param expected the state that the key must still be in. Without it the change is blind
 * @param version the number that the edit must make, or 0 for the next
 * @param metadataFrom for a put that keeps an object's metadata, in place of its own
 * @param undeletedSince a version since which the key's object must not have been deleted, or 0. Later writes do not matter
 */
public record Change(
        ObjectName name,
        Optional<KeyStamp> expected,
        KeyEdit edit,
        long version,
        Optional<MetadataSource> metadataFrom,
        long undeletedSince) {
    /** @param name a key that the same commit expects to exist */
    public record MetadataSource(ObjectName name, boolean hasSameBytes) {}

    public Change(ObjectName name, Optional<KeyStamp> expected, KeyEdit edit, long version) {
        this(name, expected, edit, version, Optional.empty(), 0);
    }

    public Change {
        if (expected.isEmpty() && (version != 0 || (edit instanceof KeyEdit.None && undeletedSince == 0))) {
            throw new IllegalArgumentException("a check, or a promise of a version, needs an expected state: " + name);
        }
    }

    public List<ContentPiece> pieces() {
        return switch (edit) {
            case KeyEdit.Put put -> put.pieces();
            case KeyEdit.Append append -> append.pieces();
            case KeyEdit.None _, KeyEdit.Delete _ -> List.of();
        };
    }
}
