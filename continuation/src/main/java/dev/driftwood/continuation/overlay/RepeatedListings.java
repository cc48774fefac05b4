package dev.driftwood.continuation.overlay;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import java.util.function.Predicate;

/** The committed objects, listed before and after one moment. */
public interface RepeatedListings {
    EffectAnswer list(Effect.List list);

    /** It may be called again, for a later moment. */
    void passMoment();

    /** Whether such a key may have been deleted between its first listing and now. If not, the filter has seen every deletion, on any thread. */
    boolean mayHaveDeleted(Predicate<String> matters);
}
