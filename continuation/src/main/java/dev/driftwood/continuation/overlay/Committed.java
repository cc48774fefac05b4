package dev.driftwood.continuation.overlay;

import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.wire.StoredKey;

/** The objects beneath an {@link Overlay}, as everybody else sees them. */
public interface Committed {
    StoredKey lookUp(String key);

    Answer list(Effect.List list);

    /** Whether a listing may show this key to the function. */
    boolean isVisible(String key);
}
