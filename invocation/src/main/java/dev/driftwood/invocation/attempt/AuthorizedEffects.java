package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.invocation.function.Grants;
import java.util.Optional;

/** Rejects what a function's grants do not allow. */
record AuthorizedEffects(Grants grants, EffectAnswerer inner) implements EffectAnswerer {
    @Override
    public EffectAnswer perform(Effect effect, Continuation rest, ReadBuffer buffer)
            throws PermanentFailureException, SupersededException {
        Optional<EffectAnswer> denied = deny(effect, grants);
        return denied.isPresent() ? denied.get() : inner.perform(effect, rest, buffer);
    }

    @Override
    public boolean isPlaced(Effect effect) {
        return inner.isPlaced(effect);
    }

    static Optional<EffectAnswer> deny(Effect effect, Grants grants) {
        if (effect instanceof Effect.List list && list.asFolder()) {
            return Optional.empty();
        }
        boolean listsABucket = effect instanceof Effect.List && !effect.key().contains("/");
        String name = listsABucket ? effect.key() + "/" : effect.key();
        boolean writes = effect instanceof Effect.Mutation;
        return (writes ? grants.mayWrite(name) : grants.mayRead(name))
                ? Optional.empty()
                : Optional.of(new EffectAnswer.Rejected("may not " + (writes ? "write " : "read ") + name
                        + ": it is outside the grants of the function or of its caller"));
    }
}
