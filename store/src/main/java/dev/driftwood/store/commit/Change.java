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
public record Change(ObjectName name, Optional<Stamp> expected, Edit edit, long version) {
    public Change {
        if (expected.isEmpty() && (version != 0 || edit instanceof Edit.None)) {
            throw new IllegalArgumentException("a check, or a promise of a version, needs an expected state: " + name);
        }
    }

    public List<Piece> pieces() {
        return switch (edit) {
            case Edit.Put put -> put.pieces();
            case Edit.Append append -> append.pieces();
            case Edit.None _, Edit.Delete _ -> List.of();
        };
    }
}
