package dev.driftwood.store.listing;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.Listing;
import java.util.function.Predicate;

/** Makes pages of listings. Calls that cannot finish throw a {@code StoreException}. */
public interface PageSource {

    /** {@link PageSource#list} alone. */
    interface Pages {
        Listing list(Listing.Request request, Deadline deadline);
    }
    /** Shows every write that was saved before the call began, or before its walk did. */
    Listing list(Listing.Request request, Deadline deadline);

    /** Lists only the shards whose first hash is accepted. */
    Listing listSome(Listing.Request request, Predicate<KeyHash> isAsked, Deadline deadline);
}
