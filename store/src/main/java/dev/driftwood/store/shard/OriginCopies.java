package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Displaced;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.wire.Write;
import java.util.List;
import java.util.Optional;

/**
 * What a write means for the object that its key has at its bucket's origin.
 *
 * <p><b>Why nothing is lost by a write that does not wait for the origin.</b> If it would have kept that object, as a version or as a
 * kept delete, it leaves a number free for it, and notes that in the key's row of {@link OriginDeletes}. A copy that arrives later takes
 * that place, and never the head's.
 */
record OriginCopies(ShardUpdate shard, Write write) {

    /** What was written or deleted here wins over an origin. */
    boolean isOvertaken(Optional<Version> current) {
        long origin = write.getCopiedFrom();
        return origin != 0
                && (!isOfTheFollowedOrigin()
                        || OriginDeletes.has(shard.table(), origin, write.getNameBytes())
                        || current.or(this::newestOfHistory)
                                .filter(version -> !version.getIsCopy()
                                        || (write.hasDelete()
                                                && version.getCopyNote().getOwnAttributesCount() > 0))
                                .isPresent());
    }

    private boolean isOfTheFollowedOrigin() {
        return write.getCopiedFrom() == write.getAdmittedBy().getOrigin()
                && !write.getAdmittedBy().getHadOrigin();
    }

    /** Whether the write is the first that the key has here, while the origin may have an object for it. */
    boolean displaces(KeyHead last) {
        return write.getIsOriginUnasked()
                && last.head().filter(retention()::isVisible).isEmpty()
                && newestOfHistory().isEmpty()
                && !OriginDeletes.has(shard.table(), write.getAdmittedBy().getOrigin(), write.getNameBytes());
    }

    /** Returns the number that is left for the write. Without versioning that is the same, since a tombstone has no bytes. */
    long keepPlace(long number) {
        boolean needsAnother = write.getVersioning() != Versioning.UNVERSIONED;
        if (needsAnother && write.getVersion() != 0) {
            return number;
        }
        OriginDeletes.put(
                shard.table(),
                write,
                Optional.of(Displaced.newBuilder()
                        .setNumber(number)
                        .setMillis(Math.max(1, write.getModifiedMillis()))
                        .setIsVersion(write.getVersioning() == Versioning.ENABLED)
                        .build()));
        return needsAnother ? number + 1 : number;
    }

    /** Nothing unless the write is a copy for which a place was kept. */
    Optional<WriteResult> fillPlace(KeyHead last) {
        long origin = write.getCopiedFrom();
        return origin == 0 || write.hasDelete() || !isOfTheFollowedOrigin()
                ? Optional.empty()
                : OriginDeletes.displacedOf(shard.table(), origin, write.getNameBytes())
                        .map(place -> fill(place, last));
    }

    private WriteResult fill(Displaced place, KeyHead last) {
        ByteString name = write.getNameBytes();
        long now = new VersionAges(shard.state()).stamp();
        Version version = Version.newBuilder()
                .setNumber(place.getNumber())
                .setChain(place.getNumber())
                .setSize(new ExtentChain(shard.table(), shard.state(), name, place.getNumber())
                        .extend(0, ContentReferences.piecesOf(write), false))
                .setEtag(write.getPut().getEtag())
                .setContentType(write.getContentType())
                .putAllUserMetadata(write.getUserMetadataMap())
                .setModifiedMillis(write.getModifiedMillis())
                .setNoncurrentMillis(place.getMillis())
                .setBucketId(write.getBucketId())
                .setAdmittedAt(write.getAdmittedBy().getRevision())
                .setWrittenAt(now)
                .setNoncurrentAt(now)
                .build();
        // A history has one version without an id, and ends with one that is current.
        if (place.getIsVersion()
                && retention().history().find(0, last.head()).isEmpty()
                && last.head().or(this::newestOfHistory).isPresent()) {
            KeyHistory.put(shard.table(), name, version);
        } else {
            retention().discard(version, 0);
            KeptDeletes.keep(shard, name, version);
        }
        OriginDeletes.put(shard.table(), write, Optional.empty());
        return new WriteResult.Written(version.getNumber(), version.getSize(), version.getEtag());
    }

    /** The origin's later bytes still replace such a copy. */
    static void noteOwnAttribute(Table table, Version.Builder changed, String attribute) {
        if (table.isCommandFromV51OrEarlier()) {
            changed.clearIsCopy();
        } else if (changed.getIsCopy()
                && !changed.getCopyNote().getOwnAttributesList().contains(attribute)) {
            changed.getCopyNoteBuilder().addOwnAttributes(attribute);
        }
    }

    /** Says whether the version that the write makes is a copy, and gives one what has been set here on the copy before it. */
    void mark(Version.Builder next, Optional<Version> replaced) {
        next.setIsCopy(write.getCopiedFrom() != 0 || write.hasCopyNote()).clearCopyNote();
        if (write.hasCopyNote() && write.getCopiedFrom() == 0) {
            next.setCopyNote(write.getCopyNote());
        } else if (write.hasCopyNote()) {
            Version before = replaced.orElse(Version.getDefaultInstance());
            List<String> own = before.getCopyNote().getOwnAttributesList();
            next.setCopyNote(write.getCopyNote().toBuilder().addAllOwnAttributes(own));
            KeyChange.keepAttributes(own, before, next);
        }
    }

    private Optional<Version> newestOfHistory() {
        return retention().history().newest().filter(retention()::isVisible);
    }

    private VersionRetention retention() {
        return new VersionRetention(shard, write);
    }
}
