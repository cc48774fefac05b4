package dev.driftwood.store.index;

import dev.driftwood.store.wire.IndexId;

/** The index has been dropped, or a revival may have lost some of it. Asking again will not help. */
public final class IndexGone extends RuntimeException {
    private static final long serialVersionUID = 1;

    IndexGone(IndexId index) {
        super("an index of the bucket " + index.getBucket() + " is being dropped or rebuilt");
    }
}
