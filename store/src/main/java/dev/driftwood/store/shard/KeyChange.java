package dev.driftwood.store.shard;

import static dev.driftwood.store.shard.ObjectMachine.MAX_INLINE_EXTENT_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Table;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.object.WriteResult.Reason;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.wire.BucketSighting;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.Expiry;
import dev.driftwood.store.wire.Extent;
import dev.driftwood.store.wire.Precondition;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Write;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What one write does to its key.
 *
 * <p>A put starts a chain of extents, and an append adds to it. Bytes in a chain never change, so each version is a
 * prefix of its chain, and an append writes a few small rows whatever the object's size.
 *
 * <pre>
 * chain 4:  [ file, 9 MiB ][ inline ][ inline ]
 *           |-- version 4 -|
 *           |----- version 5 ----|
 *           |-------- version 6 -------------|
 * </pre>
 */
final class KeyChange {
    /** Small appends are joined up to this size, so that reading a long log of lines visits few rows. */
    private static final int MAX_JOINED_EXTENT_BYTES = 4 << 10;

    private static final String RCLONE_MD5 = "x-amz-meta-md5chksum";
    private static final String S3CMD_ATTRIBUTES = "x-amz-meta-s3cmd-attrs";

    private final ShardUpdate shard;
    private final Table table;
    private final Write write;
    private final ByteString name;
    private final KeyHead last;

    /** The head, unless that is one of the {@link OrphanedObjects}. */
    private final Optional<Version> current;

    private final boolean isContentRetained;

    KeyChange(ShardUpdate shard, Write write) {
        this(shard, write, false);
    }

    private KeyChange(ShardUpdate shard, Write write, boolean isContentRetained) {
        this.shard = shard;
        this.table = shard.table();
        this.write = write;
        this.name = write.getNameBytes();
        this.last = KeyHead.read(table, shard::state, name);
        this.current = last.head()
                .filter(version ->
                        !write.hasAdmittedBy() || !OrphanedObjects.include(version, shard.era(), bucketOf(write)));
        this.isContentRetained = isContentRetained;
    }

    /** For the write of a staged row, which has been judged already. */
    static WriteResult.Written performStaged(ShardUpdate shard, Write write) {
        return new KeyChange(shard, write, true).perform();
    }

    private static BucketSighting bucketOf(Write write) {
        return BucketSighting.newBuilder()
                .setId(write.getBucketId())
                .setSeenIn(write.getAdmittedBy())
                .build();
    }

    Write write() {
        return write;
    }

    WriteResult apply() {
        return failure().orElseGet(this::perform);
    }

    /** Why the write cannot be performed, if it cannot. */
    Optional<WriteResult> failure() {
        if (write.getNoSuchBucket()) {
            return Optional.of(new WriteResult.Rejected(Reason.NO_SUCH_BUCKET));
        }
        if (!isAsExpected() || !holds(write.getPrecondition(), current)) {
            return Optional.of(new WriteResult.ConditionFailed(current.isPresent()));
        }
        return write.hasAppend() && sizeWithAllAppends() > ObjectMachine.MAX_OBJECT_BYTES
                ? Optional.of(new WriteResult.Rejected(Reason.TOO_LARGE))
                : Optional.empty();
    }

    /** Staged appends have been promised their room. */
    private long sizeWithAllAppends() {
        return current.map(Version::getSize).orElse(0L)
                + StagedRowConflicts.appendedBytes(shard.rows().on(name))
                + ContentReferences.sizeOf(write);
    }

    boolean isAsExpected() {
        return (!write.hasExpected() || last.matches(write.getExpected()))
                && (write.getVersion() == 0 || write.getVersion() >= last.nextNumber(shard.era()));
    }

    /** The number of the last version, if that may have been made from later inputs than this write. */
    Optional<Long> newerOutput() {
        return write.hasMadeFrom()
                        && write.getOverrides() != last.lastNumber()
                        && last.mayBeNewerThan(write.getMadeFrom())
                ? Optional.of(last.lastNumber())
                : Optional.empty();
    }

    /** A check makes no version, and gives 0. */
    WriteResult.Written perform() {
        return switch (write.getChangeCase()) {
            case PUT -> put();
            case APPEND -> current.isPresent() ? append(current.get()) : put();
            case DELETE -> delete();
            case SET_ATTRIBUTE -> setAttribute(current.orElseThrow());
            case CHECK -> new WriteResult.Written(0, 0, "");
            case NO_SUCH_BUCKET, CHANGE_NOT_SET -> throw new IllegalStateException("a write from a newer version");
        };
    }

    static boolean holds(Precondition condition, Optional<Version> current) {
        Optional<String> etag = current.map(Version::getEtag);
        return switch (condition.getKindCase()) {
            case KIND_NOT_SET -> true;
            case EXISTS -> current.isPresent() == condition.getExists();
            case VERSION_IS -> current.isPresent() && current.get().getNumber() == condition.getVersionIs();
            case ETAG_IS -> etag.equals(Optional.of(condition.getEtagIs()));
            case ETAG_IS_NOT -> !etag.equals(Optional.of(condition.getEtagIsNot()));
        };
    }

    private WriteResult.Written put() {
        long number = takeNumber();
        endChain();
        List<Content> pieces = ContentReferences.piecesOf(write);
        Version.Builder next = Version.newBuilder()
                .setNumber(number)
                .setChain(number)
                .setSize(extend(number, 0, pieces))
                .setEtag(pieces.size() == 1 ? pieces.getFirst().getEtag() : etagOf("", pieces, pieces.size()))
                .setContentType(write.hasAppend() ? Metadata.NONE.contentType() : write.getContentType())
                .putAllUserMetadata(write.getUserMetadataMap());
        return publish(withInputs(next));
    }

    private WriteResult.Written setAttribute(Version head) {
        String attribute = write.getSetAttribute().getName();
        String value = write.getSetAttribute().getValue();
        Version.Builder changed = value.isEmpty()
                ? head.toBuilder().removeUserMetadata(attribute)
                : head.toBuilder().putUserMetadata(attribute, value);
        table.put(RowKeys.head(name), changed.build().toByteString());
        return new WriteResult.Written(head.getNumber(), head.getSize(), head.getEtag());
    }

    private WriteResult.Written append(Version before) {
        long number = takeNumber();
        keepForAWhile(before);
        List<Content> pieces = ContentReferences.piecesOf(write);
        return publish(withoutDigests(before)
                .setNumber(number)
                .setSize(extend(before.getChain(), before.getSize(), pieces))
                .setEtag(etagOf(before.getEtag(), pieces, number - before.getChain() + 1)));
    }

    /** S3 clients take an ETag with a hyphen for one that is not the content's MD5. */
    private static String etagOf(String before, List<Content> pieces, long parts) {
        String all = before + pieces.stream().map(Content::getEtag).collect(joining());
        return Etag.of(ByteString.copyFrom(all, UTF_8)) + "-" + parts;
    }

    private Version.Builder withInputs(Version.Builder next) {
        return write.hasMadeFrom() ? next.setMadeFrom(write.getMadeFrom()) : next;
    }

    /** For such an ETag, rclone and s3cmd believe the MD5 that they have put in the metadata instead. */
    private static Version.Builder withoutDigests(Version version) {
        Version.Builder rest = version.toBuilder().removeUserMetadata(RCLONE_MD5);
        version.getUserMetadataMap().keySet().stream()
                .filter(entry -> entry.startsWith(Metadata.CONTENT_ATTRIBUTE_PREFIX))
                .forEach(rest::removeUserMetadata);
        if (rest.containsUserMetadata(S3CMD_ATTRIBUTES)) {
            String others = Stream.of(
                            rest.getUserMetadataOrThrow(S3CMD_ATTRIBUTES).split("/"))
                    .filter(attribute -> !attribute.startsWith("md5:"))
                    .collect(joining("/"));
            return others.isEmpty()
                    ? rest.removeUserMetadata(S3CMD_ATTRIBUTES)
                    : rest.putUserMetadata(S3CMD_ATTRIBUTES, others);
        }
        return rest;
    }

    private WriteResult.Written delete() {
        long number = takeNumber();
        endChain();
        table.delete(RowKeys.head(name));
        table.put(
                RowKeys.tombstone(name),
                withInputs(VersionTimes.timesOf(last.previous()))
                        .setNumber(number)
                        .build()
                        .toByteString());
        expire(Expiry.newBuilder().setTombstone(number));
        return new WriteResult.Written(number, 0, "");
    }

    private long takeNumber() {
        if (last.tombstone().isPresent()) {
            table.delete(RowKeys.tombstone(name));
        }
        return write.getVersion() != 0 ? write.getVersion() : last.nextNumber(shard.era());
    }

    static long firstNumberIn(RecoveryEpoch era) {
        return RecoveryEpoch.versionAt(era.firstIndex()) + 1;
    }

    /** Returns the chain's new size. */
    private long extend(long chain, long from, List<Content> pieces) {
        long size = from;
        for (Content piece : pieces) {
            if (!join(chain, size, piece)) {
                addExtent(chain, size, piece);
            }
            size += ContentReferences.sizeOf(piece);
        }
        return size;
    }

    private boolean join(long chain, long size, Content content) {
        if (size == 0 || !content.hasInline()) {
            return false;
        }
        var row = table.floor(RowKeys.extent(name, chain, size - 1)).orElseThrow();
        Extent tail = RowDecoder.parse(row.value(), Extent.parser());
        ByteString joined = tail.getInline().concat(content.getInline());
        if (!tail.hasInline() || joined.size() > MAX_JOINED_EXTENT_BYTES) {
            return false;
        }
        table.put(row.key(), tail.toBuilder().setInline(joined).build().toByteString());
        return true;
    }

    private void addExtent(long chain, long offset, Content piece) {
        if (ContentReferences.sizeOf(piece) == 0) {
            return;
        }
        Content content = isContentRetained ? piece : ContentReferences.retain(table, shard.state(), piece);
        if (content.hasFile()) {
            putExtent(chain, offset, Extent.newBuilder().setFile(content.getFile()));
        } else if (content.hasShared()) {
            putExtent(chain, offset, Extent.newBuilder().setShared(content.getShared()));
        } else {
            ByteString bytes = content.getInline();
            for (int at = 0; at < bytes.size(); at += MAX_INLINE_EXTENT_BYTES) {
                ByteString part = bytes.substring(at, Math.min(bytes.size(), at + MAX_INLINE_EXTENT_BYTES));
                putExtent(chain, offset + at, Extent.newBuilder().setInline(part));
            }
        }
    }

    private void putExtent(long chain, long offset, Extent.Builder extent) {
        table.put(
                RowKeys.extent(name, chain, offset),
                extent.setOffset(offset).build().toByteString());
    }

    private WriteResult.Written publish(Version.Builder next) {
        next.setBucketId(write.getBucketId())
                .setAdmittedAt(write.getAdmittedBy().getRevision());
        Version version = VersionTimes.date(next, last.previous(), write.getModifiedMillis())
                .build();
        table.put(RowKeys.head(name), version.toByteString());
        if (write.getNotify().getSubscriptionsCount() > 0) {
            Event event = Event.newBuilder()
                    .setObjectBytes(name)
                    .setVersion(version.getNumber())
                    .setWrittenMillis(
                            write.getNotify().hasWrittenMillis()
                                    ? write.getNotify().getWrittenMillis()
                                    : write.getModifiedMillis())
                    .addAllCauses(write.getNotify().getCausesList())
                    .build();
            Outbox.beside(table).publish(event, write.getNotify().getSubscriptionsList());
        }
        return new WriteResult.Written(version.getNumber(), version.getSize(), version.getEtag());
    }

    /** Expiries are taken in order, so a chain goes only after every version that reads from it. */
    private void endChain() {
        last.head().ifPresent(head -> {
            keepForAWhile(head);
            expire(Expiry.newBuilder().setChain(head.getChain()));
        });
    }

    private void keepForAWhile(Version replaced) {
        table.put(RowKeys.replaced(name, replaced.getNumber()), replaced.toByteString());
        expire(Expiry.newBuilder().setVersion(replaced.getNumber()));
    }

    private void expire(Expiry.Builder what) {
        ExpiredRowCollector.enqueue(table, shard.state(), name, what);
    }
}
