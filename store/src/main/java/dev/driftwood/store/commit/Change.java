package dev.driftwood.store.commit;

import dev.driftwood.store.object.ObjectName;
import java.util.List;
import java.util.Optional;

/**
 * One key's part in a commit.
 *
 * @param expected the state that the key must still be in. Without it the change is blind
 * @param version the number that the edit must make, or 0 for the next
 */
public record Change(ObjectName name, Optional<KeyStamp> expected, KeyEdit edit, long version) {
    public Change {
        if (expected.isEmpty() && (version != 0 || edit instanceof KeyEdit.None)) {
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
