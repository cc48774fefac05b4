package dev.driftwood.store.shard;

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
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Write;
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

    private final Table table;
    private final RecoveryEpoch era;
    private final ShardState.Builder state;
    private final Write write;
    private final ByteString name;
    private final Optional<Version> head;

    /** The head, unless that is one of the {@link Orphans}. */
    private final Optional<Version> current;

    private final Optional<Version> tombstone;

    /** The head, or else what is left of the last: a number and times. */
    private final Version previous;

    KeyChange(Table table, ShardState.Builder state, Write write, RecoveryEpoch era) {
        this.table = table;
        this.era = era;
        this.state = state;
        this.write = write;
        this.name = write.getNameBytes();
        this.head = RowDecoder.get(table, RowKeys.head(name), Version.parser());
        this.current =
                head.filter(version -> !write.hasAdmittedBy() || !Orphans.include(version, era, bucketOf(write)));
        this.tombstone =
                head.isPresent() ? Optional.empty() : RowDecoder.get(table, RowKeys.tombstone(name), Version.parser());
        this.previous = head.or(() -> tombstone).orElseGet(this::forgotten);
    }

    private static BucketSighting bucketOf(Write write) {
        return BucketSighting.newBuilder()
                .setId(write.getBucketId())
                .setSeenIn(write.getAdmittedBy())
                .build();
    }

    /** A key that the shard has forgotten starts above the floors, which its last tombstone raised as it went. */
    private Version forgotten() {
        return Version.newBuilder()
                .setNumber(state.getVersionFloor())
                .setEarlierModifiedMillis(state.getForgottenModifiedMillis())
                .build();
    }

    WriteResult apply() {
        if (write.getNoSuchBucket()) {
            return new WriteResult.Rejected(Reason.NO_SUCH_BUCKET);
        }
        if (!holds(write.getPrecondition(), current)) {
            return new WriteResult.ConditionFailed(current.isPresent());
        }
        return switch (write.getChangeCase()) {
            case PUT -> put(write.getPut());
            case APPEND -> current.isPresent() ? append(current.get(), write.getAppend()) : put(write.getAppend());
            case DELETE -> delete();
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

    private WriteResult put(Content content) {
        long number = takeNumber();
        endChain();
        extend(number, 0, content);
        return publish(Version.newBuilder()
                .setNumber(number)
                .setChain(number)
                .setSize(sizeOf(content))
                .setEtag(content.getEtag())
                .setContentType(write.hasAppend() ? Metadata.NONE.contentType() : write.getContentType())
                .putAllUserMetadata(write.getUserMetadataMap()));
    }

    private WriteResult append(Version last, Content content) {
        long size = last.getSize() + sizeOf(content);
        if (size > ObjectMachine.MAX_OBJECT_BYTES) {
            return new WriteResult.Rejected(Reason.TOO_LARGE);
        }
        long number = takeNumber();
        keepForAWhile(last);
        if (!join(last, content)) {
            extend(last.getChain(), last.getSize(), content);
        }
        // S3 clients take an ETag with a hyphen for one that is not the content's MD5.
        String digest = Etag.of(ByteString.copyFrom(last.getEtag() + content.getEtag(), UTF_8));
        String etag = digest + "-" + (number - last.getChain() + 1);
        return publish(withoutDigests(last).setNumber(number).setSize(size).setEtag(etag));
    }

    /** For such an ETag, rclone and s3cmd believe the MD5 that they have put in the metadata instead. */
    private static Version.Builder withoutDigests(Version version) {
        Version.Builder rest = version.toBuilder().removeUserMetadata(RCLONE_MD5);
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

    private WriteResult delete() {
        long number = takeNumber();
        endChain();
        table.delete(RowKeys.head(name));
        table.put(
                RowKeys.tombstone(name),
                VersionTimes.timesOf(previous).setNumber(number).build().toByteString());
        expire(Expiry.newBuilder().setTombstone(number));
        return new WriteResult.Written(number, 0, "");
    }

    /** The writes that a revival lost had numbers too, so each era has its own. */
    private long takeNumber() {
        if (tombstone.isPresent()) {
            table.delete(RowKeys.tombstone(name));
        }
        return Math.max(previous.getNumber() + 1, firstNumberIn(era));
    }

    static long firstNumberIn(RecoveryEpoch era) {
        return RecoveryEpoch.versionAt(era.firstIndex()) + 1;
    }

    private boolean join(Version last, Content content) {
        if (last.getSize() == 0 || !content.hasInline()) {
            return false;
        }
        var row = table.floor(RowKeys.extent(name, last.getChain(), last.getSize() - 1))
                .orElseThrow();
        Extent tail = RowDecoder.parse(row.value(), Extent.parser());
        ByteString joined = tail.getInline().concat(content.getInline());
        if (!tail.hasInline() || joined.size() > MAX_JOINED_EXTENT_BYTES) {
            return false;
        }
        table.put(row.key(), tail.toBuilder().setInline(joined).build().toByteString());
        return true;
    }

    private void extend(long chain, long offset, Content content) {
        if (sizeOf(content) == 0) {
            return;
        }
        Extent.Builder extent = Extent.newBuilder().setOffset(offset);
        if (content.hasFile()) {
            long serial = takeSerial();
            table.put(RowKeys.arrival(serial), content.getFile().toByteString());
            table.put(RowKeys.file(content.getFile().getTicket()), RowKeys.number(serial));
            extent.setFile(content.getFile());
        } else if (content.hasShared()) {
            extent.setShared(DeduplicatedContent.retain(table, content.getShared()));
        } else {
            extent.setInline(content.getInline());
        }
        table.put(RowKeys.extent(name, chain, offset), extent.build().toByteString());
    }

    private WriteResult publish(Version.Builder next) {
        next.setBucketId(write.getBucketId())
                .setAdmittedAt(write.getAdmittedBy().getRevision());
        Version version =
                VersionTimes.date(next, previous, write.getModifiedMillis()).build();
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
        head.ifPresent(last -> {
            keepForAWhile(last);
            expire(Expiry.newBuilder().setChain(last.getChain()));
        });
    }

    private void keepForAWhile(Version replaced) {
        table.put(RowKeys.replaced(name, replaced.getNumber()), replaced.toByteString());
        expire(Expiry.newBuilder().setVersion(replaced.getNumber()));
    }

    private void expire(Expiry.Builder what) {
        ExpiredRowCollector.enqueue(table, state, name, what);
    }

    private long takeSerial() {
        return state.setLastSerial(state.getLastSerial() + 1).getLastSerial();
    }

    private static long sizeOf(Content content) {
        return switch (content.getPlaceCase()) {
            case FILE -> content.getFile().getSize();
            case SHARED -> content.getShared().getSize();
            case INLINE, PLACE_NOT_SET -> content.getInline().size();
        };
    }
}
