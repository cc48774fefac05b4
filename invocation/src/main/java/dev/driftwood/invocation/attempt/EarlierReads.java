package dev.driftwood.invocation.attempt;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.wire.Dependency;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.wire.MadeFrom;
import dev.driftwood.store.wire.ReadRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a run relies on that was read before it began, so that running it again would not renew it. */
public interface EarlierReads {
    /** Asks the store afresh, within the run's grants. */
    interface Present {
        StoredKey lookUp(String key);

        EffectAnswer list(Effect.List list);

        boolean isCurrent(Dependency ofRendition);
    }

    /** The same for all runs that share those reads, and not 0. */
    long workflow();

    /** The versions of some of the keys. */
    Map<ObjectName, Long> versions();

    /** Whether there are other reads than of those keys. */
    boolean hasOthers();

    /** Prefixes that cover those others, and the keys that were missing or that the write does not list. */
    List<ReadRange> ranges(boolean listsKeys);

    /** An output that may be from a later state of something that was read, and has changed. */
    Optional<ObjectName> findOvertaken(Map<ObjectName, MadeFrom> outputs, Present present);
}
