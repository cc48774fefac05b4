package dev.driftwood.store;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.commit.Round;
import dev.driftwood.store.commit.RoundHomes;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The homes are built on the store, and so are made after it. */
final class LateBoundHomes implements RoundHomes {
    private volatile @Nullable RoundHomes homes;

    void bind(RoundHomes actual) {
        homes = actual;
    }

    @Override
    public State stateOf(Round round, Deadline deadline) {
        return Objects.requireNonNull(homes).stateOf(round, deadline);
    }

    @Override
    public State abort(Round round, Deadline deadline) {
        return Objects.requireNonNull(homes).abort(round, deadline);
    }

    @Override
    public State askInPlaceOfHome(KeyHash decidedAt, Supplier<State> question) {
        RoundHomes bound = homes;
        return bound == null ? question.get() : bound.askInPlaceOfHome(decidedAt, question);
    }
}
