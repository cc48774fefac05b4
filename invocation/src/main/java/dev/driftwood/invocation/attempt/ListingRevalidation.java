package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.overlay.RepeatedListings;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.store.listing.ListingDeletionWatch;
import dev.driftwood.store.object.StoreException;
import java.util.function.Predicate;

/** A run's listings as its commit repeats them, so they fail only as the store does. */
record ListingRevalidation(ListingDeletionWatch watch, KeyListing keys, Grants grants) implements RepeatedListings {
    @Override
    public EffectAnswer list(Effect.List list) {
        try {
            EffectAnswer answer = keys.answerWithin(grants, list);
            return watch.mustGiveWay() ? new EffectAnswer.Rejected("an older commit is about to change it") : answer;
        } catch (ShardUnavailable unavailable) {
            throw new StoreException.Unavailable(
                    "a shard of the listing of " + list.prefix() + " is down", unavailable);
        }
    }

    @Override
    public void passMoment() {
        watch.passMoment();
    }

    @Override
    public boolean mayHaveDeleted(Predicate<String> matters) {
        return watch.mayHaveDeleted(
                key -> StoreEffects.nameOf(key).isPresent() && grants.mayRead(key) && matters.test(key),
                keys.patience().get());
    }
}
