package dev.driftwood.invocation.delivery;

import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.replication.Table;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.shard.KeyEvents;
import dev.driftwood.store.wire.Version;
import java.util.Optional;

/** An event's object, as the command that ends its delivery finds it. The two share a shard, so no write comes between. */
public record EventObject(Table shard, Origin origin) {
    /** Whether the event is for a write, and its object has been deleted since. No retry could then commit. */
    public boolean wasDeleted() {
        return !origin.getObject().isEmpty()
                && !origin.getIsDelete()
                && !shard.isCommandFromV51OrEarlier()
                && !KeyEvents.isUndeletedSince(origin.getVersion(), head());
    }

    /**
     * For a delivery that ends as {@code object_deleted}. If only an overwrite or a delete was taken back, a trigger has a new event for
     * the object, but a job has none. So its event then comes to stand for the current version, and this returns true.
     */
    public boolean renewEventOfJob() {
        if (!origin.getIsOfJob() || shard.isCommandFromV51OrEarlier()) {
            return false;
        }
        Outbox outbox = Outbox.beside(shard);
        Optional<Version> owed = head().filter(head -> outbox.walks(origin.getSubscription(), head.getCreatedIn()));
        owed.ifPresent(head -> outbox.renumber(origin.getSubscription(), origin.getSerial(), head.getNumber()));
        return owed.isPresent();
    }

    private Optional<Version> head() {
        return KeyEvents.headOf(shard, origin.getObject());
    }
}
