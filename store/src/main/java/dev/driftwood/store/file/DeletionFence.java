package dev.driftwood.store.file;

import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Lets a node drop the files of keys that it no longer holds, without racing its own return to their shard.
 *
 * <p><b>Why it is safe.</b> The collector first {@linkplain #doubt doubts} a range of hashes, then learns from the shard
 * that has them that this node is not a member, and then {@linkplain #drop drops} each file while the same doubt still
 * stands. Whoever is about to vouch for a file {@linkplain #claim claims} its hash first, which they do only for a roster
 * that already names this node. So a claim either precedes the doubt, and the collector sees that roster or a later one,
 * which a split hands down; or ends the doubt; or follows the drop, and finds the file gone.
 */
public final class DeletionFence {
    private final BlobStore blobStore;
    private final Map<HashRange, Doubt> doubts = new HashMap<>();

    public record Doubt(HashRange range, long sinceNanos) {}

    public DeletionFence(BlobStore blobStore) {
        this.blobStore = blobStore;
    }

    public void claim(Ticket file) {
        claim(new HashRange(file.getKeyHash(), file.getKeyHash()));
    }

    public synchronized void claim(HashRange range) {
        doubts.keySet().removeIf(range::overlaps);
    }

    /** The doubt that stands, or else a new one. */
    public synchronized Doubt doubt(HashRange range) {
        return doubts.computeIfAbsent(range, _ -> new Doubt(range, System.nanoTime()));
    }

    /** Ends every other doubt. */
    public synchronized void doubtOnly(Set<HashRange> ranges) {
        doubts.keySet().retainAll(ranges);
    }

    /** Returns whether the file, which must be in the doubted range, was deleted. */
    public boolean drop(Ticket file, Doubt doubt) throws IOException {
        Optional<BlobStore.Step> detached = detach(file, doubt);
        if (detached.isPresent()) {
            detached.get().run();
        }
        return detached.isPresent();
    }

    private synchronized Optional<BlobStore.Step> detach(Ticket file, Doubt doubt) throws IOException {
        return doubt.equals(doubts.get(doubt.range())) ? Optional.of(blobStore.detach(file)) : Optional.empty();
    }
}
