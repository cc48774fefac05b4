package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.store.outbox.BackfillScans;
import dev.driftwood.store.outbox.EventFilters;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Walk;
import dev.driftwood.store.wire.WalkState;
import dev.driftwood.store.wire.Write;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Where a shard's keys meet its {@link Outbox}: their changes are queued there, and its {@link BackfillScans} go through them. */
public final class KeyEvents {
    private final ShardUpdate shard;
    private final Write write;
    private final Outbox outbox;
    private final WalkState walks;
    private final boolean isAfterV40;
    private final boolean isAfterV47;

    /** A write from a backup or an origin has a Notify only if it is to fire triggers. */
    private final boolean isSilent;

    KeyEvents(ShardUpdate shard, Write write) {
        Table table = shard.table();
        this.shard = shard;
        this.write = write;
        outbox = Outbox.beside(table);
        walks = outbox.walkState();
        isAfterV40 = !table.isCommandFromV40OrEarlier();
        isAfterV47 = !table.isCommandFromV47OrEarlier();
        isSilent = write.getIsRestored() && !write.hasNotify() && !table.isCommandFromV51OrEarlier();
    }

    /** As {@link BackfillScans.Heads#visit}. */
    public static boolean visitHeads(
            Table callers, String prefix, ByteString after, BiPredicate<ByteString, Version> visitor) {
        ByteString first = RowKeys.head(ByteString.copyFromUtf8(prefix));
        ByteString from = after.isEmpty() ? first : RowKeys.head(after.concat(RowKeys.LOWEST));
        for (var row : callers.of(ObjectMachine.ID).scan(from, first.concat(RowKeys.AFTER_TEXT))) {
            if (!visitor.test(
                    row.key().substring(RowKeys.HEADS.size()), RowDecoder.parse(row.value(), Version.parser()))) {
                return false;
            }
        }
        return true;
    }

    /** The current version of an object in the shard to which another machine's table belongs. */
    public static Optional<Version> headOf(Table callers, String object) {
        return RowDecoder.get(
                callers.of(ObjectMachine.ID), RowKeys.head(ByteString.copyFromUtf8(object)), Version.parser());
    }

    /** Whether the key has had a current version ever since that one. */
    public static boolean isUndeletedSince(long version, Optional<Version> current) {
        return current.filter(head -> head.getExistsSince() <= version).isPresent();
    }

    /** Queues the events of a version that is about to become the current one, and returns it with its generations. One that a delete marker hid keeps that of its creation. */
    Version written(Version next, Optional<Version> replaced) {
        publish(next.getNumber(), false);
        return next.toBuilder()
                .setWrittenIn(walks.getGeneration())
                .setCreatedIn(replaced.map(before -> before.getIsDeleteMarker() ? next : before)
                        .map(Version::getCreatedIn)
                        .orElse(walks.getGeneration()))
                .setExistsSince(isAfterV47 ? existsSince(next, replaced) : 0)
                .build();
    }

    /** Removing a delete marker undoes the delete. Removing the current version is a delete, though an older one takes its place. */
    private long existsSince(Version next, Optional<Version> replaced) {
        if (replaced.filter(Version::getIsDeleteMarker).isPresent()) {
            return next.getExistsSince();
        }
        return replaced.filter(_ -> !write.hasDelete())
                .map(Version::getExistsSince)
                .orElse(next.getNumber());
    }

    /** Only for a key that had a current version. */
    void deleted(long version) {
        publish(version, true);
    }

    private void publish(long version, boolean isDelete) {
        Notify notify = write.getNotify();
        List<Long> subscriptions =
                write.hasDelete() && !isDelete ? notify.getIfReinstatedList() : notify.getSubscriptionsList();
        if (walks.getWatchingCount() > 0 && !isSilent && !subscriptions.contains(Outbox.UNMATCHED)) {
            Stream<Long> watching = walks.getWatchingList().stream()
                    .filter(walk -> EventFilters.passes(walk.getFilter(), write.getName(), isDelete))
                    .map(Walk::getSubscription);
            subscriptions =
                    Stream.concat(subscriptions.stream(), watching).distinct().toList();
        }
        if (!subscriptions.isEmpty()) {
            Event.Builder event = Event.newBuilder()
                    .setObjectBytes(write.getNameBytes())
                    .setVersion(version)
                    .setIsDelete(isDelete)
                    .setAfterV40(isAfterV40)
                    .setWrittenMillis(notify.hasWrittenMillis() ? notify.getWrittenMillis() : write.getModifiedMillis())
                    .addAllCauses(notify.getCausesList());
            if (isAfterV47 && !isDelete && subscriptions.contains(Outbox.UNMATCHED)) {
                event.setWrittenIn(walks.getGeneration());
            }
            outbox.publishInTurn(event.build(), subscriptions, shard.events().addAndGet(subscriptions.size()));
        }
    }
}
