package dev.driftwood.store.commit;

import dev.driftwood.store.object.Metadata;
import java.util.List;

/** What a commit does to one key. */
public sealed interface Edit {
    /** The key is only checked. */
    record None() implements Edit {}

    /** It takes a version even if the key is absent, so two commits that both expect the key's present state conflict. */
    record Delete() implements Edit {}

    record Put(List<Piece> pieces, Metadata metadata) implements Edit {}

    /** Creates the object if it is absent. */
    record Append(List<Piece> pieces) implements Edit {}
}
