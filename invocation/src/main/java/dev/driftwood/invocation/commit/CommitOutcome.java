package dev.driftwood.invocation.commit;

import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.store.object.ObjectName;
import java.util.Optional;

/** What came of an attempt's commit. */
public sealed interface CommitOutcome {
    /**
     * The invocation has ended, by this attempt or by another.
     *
     * @param toAnnounce the ended entry, if its gateway has yet to hear of it
     */
    record Ended(Optional<Entry> toAnnounce) implements CommitOutcome {}

    /** Nothing was written, because this key is no longer as the function saw it. The function should run again. */
    record Conflict(ObjectName key) implements CommitOutcome {}

    /** This attempt should leave the invocation to its home, or to a rival. */
    record Stopped(String why) implements CommitOutcome {}
}
