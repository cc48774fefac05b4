package dev.driftwood.continuation.overlay;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.wire.StoredKey;

/** The objects beneath an {@link Overlay}, as everybody else sees them. */
public interface CommittedObjects {
    StoredKey lookUp(String key);

    EffectAnswer list(Effect.List list);

    /** Whether a listing may show this key to the function. */
    boolean isVisible(String key);
}
