package dev.driftwood.store.write;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.FetchRequest.Reach;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.write.BucketGate.Pass;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The pass of all that one commit writes to a bucket. The first write that announces its name announces them all, in a few commands,
 * and the first that a shard fences renews it for all. Thread-safe.
 */
final class SharedWritePermit implements Pass {
    private final Pass pass;
    private final List<String> names;
    private boolean isAnnounced;
    private @Nullable StoreException failure;
    private Optional<Pass> renewed = Optional.empty();

    SharedWritePermit(Pass pass, List<String> names) {
        this.pass = pass;
        this.names = names;
    }

    /** @param some of the names that it was made for */
    @Override
    public synchronized void announce(List<String> some, Deadline deadline) {
        if (failure != null) {
            throw failure;
        }
        try {
            if (!isAnnounced) {
                pass.announce(names, deadline);
                isAnnounced = true;
            }
        } catch (StoreException e) {
            // The commit is over. Its other writes would have no time left to find out which shard is silent.
            failure = e;
            throw e;
        }
    }

    @Override
    public synchronized Optional<Pass> renew(Deadline deadline) {
        if (renewed.isEmpty()) {
            renewed = pass.renew(deadline).map(next -> new SharedWritePermit(next, names));
        }
        return renewed;
    }

    @Override
    public long bucketId() {
        return pass.bucketId();
    }

    @Override
    public Versioning versioning() {
        return pass.versioning();
    }

    @Override
    public Optional<SegmentRevision> admittedBy() {
        return pass.admittedBy();
    }

    @Override
    public void copyFromOrigin(String name, Reach reach, Deadline deadline) {
        pass.copyFromOrigin(name, reach, deadline);
    }

    @Override
    public boolean bucketStillExists(Deadline deadline) {
        return pass.bucketStillExists(deadline);
    }

    @Override
    public List<SegmentRevision> latestFences(Deadline deadline) {
        return pass.latestFences(deadline);
    }
}
