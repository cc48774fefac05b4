package dev.driftwood.store.commit;

import dev.driftwood.store.object.Metadata;
import java.util.List;

/** What a commit does to one key. */
public sealed interface KeyEdit {
    /** The key is only checked. */
    record None() implements KeyEdit {}

    /** It takes a version even if the key is absent, so two commits that both expect the key's present state conflict. */
    record Delete() implements KeyEdit {}

    record Put(List<ContentPiece> pieces, Metadata metadata) implements KeyEdit {}

    /** Creates the object if it is absent. */
    record Append(List<ContentPiece> pieces) implements KeyEdit {}
}
