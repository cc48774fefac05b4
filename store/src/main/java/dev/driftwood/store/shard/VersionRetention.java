package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.store.wire.BucketSighting;
import dev.driftwood.store.wire.Expiry;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.wire.Write;
import java.util.Optional;

/** Decides which of a key's versions a write keeps for good, which as {@link KeptDeletes}, and which only for the readers that have opened them. */
record VersionRetention(ShardUpdate shard, Write write) {
    /** Whether it is none of the {@link OrphanedObjects}, as far as the write can tell. */
    boolean isVisible(Version version) {
        return !write.hasAdmittedBy() || !OrphanedObjects.include(version, shard.era(), bucket());
    }

    private BucketSighting bucket() {
        return BucketSighting.newBuilder()
                .setId(write.getBucketId())
                .setSeenIn(write.getAdmittedBy())
                .build();
    }

    KeyHistory history() {
        return new KeyHistory(shard.table(), write.getNameBytes());
    }

    /** @param nextChain that of the version which the write makes, or 0 */
    void makeWay(Optional<Version> head, long nextChain) {
        if (write.getVersioning() != Versioning.UNVERSIONED) {
            // A writer that has yet to learn of the bucket's versioning would not look for a history.
            WriteGuard.raiseFence(write.getAdmittedBy(), shard.table());
        }
        if (write.getVersioning() == Versioning.SUSPENDED) {
            history().find(0, Optional.empty()).filter(this::isVisible).ifPresent(replaced -> {
                KeyHistory.remove(shard.table(), write.getNameBytes(), replaced);
                remove(replaced, head.map(Version::getChain).orElse(0L));
            });
        }
        head.or(this::currentMarker).ifPresent(replaced -> displace(replaced, nextChain));
    }

    private Optional<Version> currentMarker() {
        return write.getVersioning() == Versioning.UNVERSIONED
                ? Optional.empty()
                : history().newest().filter(this::isCurrentMarker);
    }

    boolean isCurrentMarker(Version version) {
        return version.getIsDeleteMarker()
                && version.getNoncurrentMillis() == 0
                && write.hasAdmittedBy()
                && isVisible(version);
    }

    void displace(Version replaced, long nextChain) {
        if (isVisible(replaced) && (replaced.getIsVersioned() || write.getVersioning() == Versioning.ENABLED)) {
            long since = endOf(replaced);
            // A restored write can end a version before its absence began.
            boolean wasAbsent = replaced.getAbsence().getFromMillis() < since;
            keep((wasAbsent ? replaced.toBuilder() : replaced.toBuilder().clearAbsence())
                    .setNoncurrentMillis(since)
                    .setNoncurrentAt(new VersionAges(shard.state()).stamp())
                    .build());
        } else if (!isVisible(replaced)
                && !OrphanedObjects.isOfADeletedBucket(replaced, bucket())
                && !shard.table().isCommandFromV40OrEarlier()) {
            keep(replaced);
        } else {
            remove(replaced, nextChain);
        }
    }

    /** Whatever a delete removes without naming it is kept, be it the head or the history's version without an id. */
    private void remove(Version version, long chainInUse) {
        discard(version, chainInUse);
        if (canBeUndone() && isVisible(version) && !version.getIsDeleteMarker() && !version.getHasLostMetadata()) {
            Version.Builder kept =
                    version.toBuilder().setBucketId(write.getBucketId()).setNoncurrentMillis(endOf(version));
            if (version.getNoncurrentMillis() != 0) {
                noteAbsence(kept, version, endOf(version));
            }
            KeptDeletes.keep(shard, write.getNameBytes(), kept.build());
        }
    }

    static void noteAbsence(Version.Builder changed, Version noncurrent, long untilMillis) {
        changed.getAbsenceBuilder()
                .setFromMillis(
                        noncurrent.hasAbsence()
                                ? noncurrent.getAbsence().getFromMillis()
                                : noncurrent.getNoncurrentMillis())
                .setUntilMillis(untilMillis);
    }

    private long endOf(Version replaced) {
        return Math.max(
                write.getReplacedMillis() != 0 ? write.getReplacedMillis() : write.getModifiedMillis(),
                Math.max(replaced.getModifiedMillis(), 1));
    }

    /** The system's own objects, such as the parts of uploads, are admitted by no bucket. */
    private boolean canBeUndone() {
        return write.hasDelete()
                && write.hasAdmittedBy()
                && !write.getIsRestored()
                && !shard.table().isCommandFromV47OrEarlier();
    }

    private void keep(Version version) {
        KeyHistory.put(shard.table(), write.getNameBytes(), version);
        if (version.getFirstNumber() != 0) {
            keepForAWhile(version, version.getNumber());
        }
    }

    /**
     * For a version that is no longer in the history. Expiries are taken in order, so a chain goes only after every version that reads from it.
     *
     * @param chainInUse that of the key's head, or 0
     */
    void discard(Version version, long chainInUse) {
        if (version.getIsDeleteMarker()) {
            return;
        }
        keepForReaders(version);
        if (version.getChain() != chainInUse
                && !(mayShareChain(version) && history().readsFrom(version.getChain()))) {
            expire(Expiry.newBuilder().setChain(version.getChain()));
        }
    }

    private void keepForReaders(Version version) {
        keepForAWhile(version, version.getNumber());
        if (version.getFirstNumber() != 0) {
            keepForAWhile(version, version.getFirstNumber());
        }
    }

    /** This spares a plain overwrite the search. */
    private boolean mayShareChain(Version version) {
        return version.getChain() != version.getNumber() || version.getNoncurrentMillis() != 0;
    }

    /** Before an append overwrites the bytes of deleted versions, their readers must find them gone. */
    void forgetLongerThan(Version head) {
        ByteString name = write.getNameBytes();
        for (var row : shard.table()
                .scan(
                        RowKeys.replaced(name, KeyHistory.firstNumberOf(head)),
                        RowKeys.replaced(name, head.getNumber()))) {
            Version deleted = RowDecoder.parse(row.value(), Version.parser());
            if (deleted.getChain() == head.getChain() && deleted.getSize() > head.getSize()) {
                shard.table().delete(row.key());
            }
        }
    }

    private void keepForAWhile(Version version, long number) {
        shard.table().put(RowKeys.replaced(write.getNameBytes(), number), version.toByteString());
        expire(Expiry.newBuilder().setVersion(number));
    }

    void expire(Expiry.Builder what) {
        ExpiredRowCollector.enqueue(shard.table(), shard.state(), write.getNameBytes(), what);
    }
}
