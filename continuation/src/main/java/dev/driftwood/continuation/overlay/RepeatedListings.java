package dev.driftwood.continuation.overlay;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import java.util.function.Predicate;

/** The committed objects, listed before and after one moment. */
public interface RepeatedListings {
    EffectAnswer list(Effect.List list);

    void passMoment();

    /** Whether such a key may have been deleted between its first listing and now. Any thread may be given the filter. */
    boolean mayHaveDeleted(Predicate<String> matters);
}
