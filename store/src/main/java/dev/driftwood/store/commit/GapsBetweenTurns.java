package dev.driftwood.store.commit;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.wire.KeyRows;
import java.util.Optional;

/** Lets a writer that takes no {@link KeyTurn} get past those who do, without spoiling any turn. No commit relies on it. */
public interface GapsBetweenTurns {
    /** For shards whose leaders keep no turns. */
    GapsBetweenTurns NONE = new GapsBetweenTurns() {
        @Override
        public Optional<KeyRows> awaitGap(ObjectName name, long writer, Deadline deadline) {
            return Optional.empty();
        }

        @Override
        public void leave(ObjectName name, long writer) {}
    };

    /**
     * Waits until nobody has the key's turn. The next turn then waits for this writer, until it leaves or falls silent.
     *
     * @param writer is drawn at random
     * @return the rows that the key then has, or nothing if the time ran out or the key's leader did not answer
     */
    Optional<KeyRows> awaitGap(ObjectName name, long writer, Deadline deadline);

    /** Never blocks. */
    void leave(ObjectName name, long writer);
}
