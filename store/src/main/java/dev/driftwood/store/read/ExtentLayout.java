package dev.driftwood.store.read;

import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.wire.Extent;
import dev.driftwood.store.wire.Located;
import java.util.List;

/** Where a stretch of one version's bytes is. It stays true for as long as the version is kept. */
record ExtentLayout(Located located) {
    long size() {
        return located.getVersion().getSize();
    }

    /** Whether it says what is at {@code offset}, if only that the object has ended. */
    boolean explains(long offset) {
        List<Extent> extents = located.getExtentsList();
        return offset >= size()
                || (!extents.isEmpty()
                        && extents.getFirst().getOffset() <= offset
                        && offset < ShardView.endOf(extents.getLast()));
    }

    Extent extentAt(long offset) {
        for (Extent extent : located.getExtentsList()) {
            if (offset < ShardView.endOf(extent)) {
                return extent;
            }
        }
        throw new IllegalArgumentException("offset " + offset + " is outside this layout");
    }

    /** How many of the version's bytes the extent has from {@code offset} on. Later appends may have lengthened it. */
    long remainingIn(Extent extent, long offset) {
        return Math.min(size(), ShardView.endOf(extent)) - offset;
    }
}
