package dev.driftwood.store.write;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.FetchRequest.Reach;
import dev.driftwood.store.wire.Precondition;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.wire.Write;
import dev.driftwood.store.write.BucketGate.Pass;
import java.time.Duration;

/** How far a write waits for the object that its key may have at its bucket's origin. */
final class OriginDependence {

    /** An object that takes longer joins its key's history when it arrives. */
    private static final Duration LONGEST_WAIT_FOR_A_VERSION = Duration.ofSeconds(2);

    /** The writes of a batch share a deadline, and a silent origin must leave them this much of it. */
    private static final Duration KEPT_FOR_THE_WRITE = Duration.ofSeconds(4);

    private OriginDependence() {}

    /** For a write that this pass has admitted. One that expects something has looked its key up, which copies it. */
    static void settle(Pass pass, Write.Builder write, Deadline deadline) {
        write.clearIsOriginUnasked();
        if (write.getAdmittedBy().getOrigin() == 0 || write.getCopiedFrom() != 0 || write.hasExpected()) {
            return;
        }
        if (dependsOnTheObject(write)) {
            pass.copyFromOrigin(write.getName(), write.hasVersionId() ? Reach.VERSIONS : Reach.CURRENT, deadline);
        } else if (write.getVersioning() == Versioning.ENABLED) {
            write.setIsOriginUnasked(!tryToCopy(pass, write.getName(), deadline));
        } else {
            write.setIsOriginUnasked(write.hasDelete());
        }
    }

    /** Whether its result does, or an event that it queues. */
    private static boolean dependsOnTheObject(Write.Builder write) {
        return write.hasAppend()
                || write.hasVersionId()
                || write.getPrecondition().getKindCase() != Precondition.KindCase.KIND_NOT_SET
                || (write.hasDelete() && write.getNotify().getSubscriptionsCount() > 0);
    }

    private static boolean tryToCopy(Pass pass, String name, Deadline deadline) {
        Duration spare = deadline.remaining().minus(KEPT_FOR_THE_WRITE);
        if (!spare.isPositive()) {
            return false;
        }
        try {
            pass.copyFromOrigin(name, Reach.CURRENT, deadline.atMost(spare).atMost(LONGEST_WAIT_FOR_A_VERSION));
            return true;
        } catch (StoreException _) {
            return false;
        }
    }
}
