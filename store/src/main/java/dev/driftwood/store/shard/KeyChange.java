package dev.driftwood.store.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Table;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.object.WriteResult.Reason;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Attribute;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Expiry;
import dev.driftwood.store.wire.FreshMark;
import dev.driftwood.store.wire.Precondition;
import dev.driftwood.store.wire.SkippedNumbers;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What one write does to its key.
 */
final class KeyChange {
    private final ShardUpdate shard;
    private final Table table;
    private final Write write;
    private final ByteString name;
    private final KeyHead last;
    private final VersionRetention retention;
    private final OriginCopies copies;
    private final boolean displacesOrigin;

    /** The head, or the version that the write names, unless that is one of the {@link OrphanedObjects}. */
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
        this.retention = new VersionRetention(shard, write);
        this.copies = new OriginCopies(shard, write);
        this.displacesOrigin = copies.displaces(last);
        this.current = (write.hasVersionId()
                        ? retention.history().find(write.getVersionId(), last.head())
                        : last.head())
                .filter(retention::isVisible);
        this.isContentRetained = isContentRetained;
    }

    /** For the write of a staged row, which has been judged already. */
    static WriteResult.Written performStaged(ShardUpdate shard, Write write) {
        return new KeyChange(shard, write, true).perform();
    }

    Write write() {
        return write;
    }

    WriteResult apply() {
        return copies.fillPlace(last).or(this::failure).orElseGet(this::perform);
    }

    /** Why the write cannot be performed, if it cannot. */
    Optional<WriteResult> failure() {
        long since = write.getUndeletedSince();
        if (since != 0 && !KeyEvents.isUndeletedSince(since, current)) {
            return Optional.of(new WriteResult.Rejected(Reason.OBJECT_DELETED));
        }
        if (write.getNoSuchBucket()) {
            return Optional.of(new WriteResult.Rejected(Reason.NO_SUCH_BUCKET));
        }
        if (!isAsExpected()
                || !holds(write.getPrecondition(), current, this::ageOf)
                || lacksItsSource()
                || copies.isOvertaken(current)) {
            return Optional.of(new WriteResult.ConditionFailed(current.isPresent()));
        }
        return write.hasAppend() && sizeWithAllAppends() > ObjectMachine.MAX_OBJECT_BYTES
                ? Optional.of(new WriteResult.Rejected(Reason.TOO_LARGE))
                : Optional.empty();
    }

    private boolean lacksItsSource() {
        return write.getContentOfVersion() != 0 && source().isEmpty();
    }

    private Optional<Version> source() {
        return ShardView.version(table, name, write.getContentOfVersion()).filter(retention::isVisible);
    }

    private Duration ageOf(Version version) {
        return new VersionAges(shard.state()).sinceWritten(version);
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

    /** A refusal with the number of the last version, if that or an earlier one may have been made from later inputs than this write. */
    Optional<Applied.Builder> newerOutput() {
        if (!write.hasMadeFrom()
                || write.getOverrides() == last.lastNumber()
                || !new OutputProvenance(last.previous()).mayBeNewerThan(write.getMadeFrom())) {
            return Optional.empty();
        }
        Applied.Builder refusal = Applied.newBuilder().setMayBeOlderThan(last.lastNumber());
        return Optional.of(
                write.getMadeFrom().getWorkflow() == 0
                        ? refusal
                        : refusal.setMadeFrom(last.previous().getMadeFrom()));
    }

    /** A check makes no version, and gives 0. */
    WriteResult.Written perform() {
        return switch (write.getChangeCase()) {
            case PUT -> put();
            case APPEND -> current.isPresent() ? append(current.get()) : put();
            case DELETE ->
                write.hasVersionId()
                        ? current.map(this::deleteForGood)
                                .orElseGet(() -> new WriteResult.Written(0, 0, "", write.getVersionId(), false))
                        : delete();
            case SET_ATTRIBUTE -> setAttribute(current.orElseThrow());
            case CHECK -> new WriteResult.Written(0, 0, "");
            case NO_SUCH_BUCKET, CHANGE_NOT_SET -> throw new IllegalStateException("a write from a newer version");
        };
    }

    static boolean holds(Precondition condition, Optional<Version> current, Function<Version, Duration> age) {
        Optional<String> etag = current.map(Version::getEtag);
        return switch (condition.getKindCase()) {
            case KIND_NOT_SET -> true;
            case EXISTS -> current.isPresent() == condition.getExists();
            case VERSION_IS -> current.isPresent() && current.get().getNumber() == condition.getVersionIs();
            case ETAG_IS -> etag.equals(Optional.of(condition.getEtagIs()));
            case ETAG_IS_NOT -> !etag.equals(Optional.of(condition.getEtagIsNot()));
            case NOT_FRESHLY_MARKED -> current.isEmpty() || !bears(current.get(), condition.getNotFreshlyMarked(), age);
        };
    }

    private static boolean bears(Version version, FreshMark mark, Function<Version, Duration> age) {
        Attribute attribute = mark.getAttribute();
        return attribute.getValue().equals(version.getUserMetadataMap().get(attribute.getName()))
                && age.apply(version).toMillis() < mark.getLifeMillis();
    }

    private WriteResult.Written put() {
        if (write.getCopiedFrom() != 0) {
            // A writer that has yet to learn of the origin would delete the copy without a trace.
            WriteGuard.raiseFence(write.getAdmittedBy(), table);
        }
        long number = takeNumber();
        long sharedBytes = write.getContentOfVersion() != 0 ? chain(number).beginWith(source().orElseThrow()) : 0;
        retention.makeWay(last.head(), number);
        List<Content> pieces = ContentReferences.piecesOf(write);
        Version.Builder next = Version.newBuilder()
                .setNumber(number)
                .setChain(number)
                .setSize(chain(number)
                        .extend(
                                sharedBytes,
                                write.getPartsCount() > 0 ? LinkedParts.contentOf(table, write) : pieces,
                                isContentRetained))
                .setEtag(pieces.size() == 1 ? pieces.getFirst().getEtag() : etagOf("", pieces, pieces.size()))
                .setContentType(
                        write.hasAppend() && write.getContentType().isEmpty()
                                ? Metadata.NONE.contentType()
                                : write.getContentType())
                .putAllUserMetadata(write.getUserMetadataMap());
        keepAttributes(write.getKeptAttributesList(), current.orElse(Version.getDefaultInstance()), next);
        return publish(withInputs(next));
    }

    static void keepAttributes(List<String> attributes, Version replaced, Version.Builder next) {
        for (String attribute : attributes) {
            next.removeUserMetadata(attribute);
            Optional.ofNullable(replaced.getUserMetadataMap().get(attribute))
                    .ifPresent(value -> next.putUserMetadata(attribute, value));
        }
    }

    private WriteResult.Written setAttribute(Version head) {
        String attribute = write.getSetAttribute().getName();
        String value = write.getSetAttribute().getValue();
        Version.Builder changed = value.isEmpty()
                ? head.toBuilder().removeUserMetadata(attribute)
                : head.toBuilder().putUserMetadata(attribute, value);
        OriginCopies.noteOwnAttribute(table, changed, attribute);
        if (current.equals(last.head())) {
            putHead(changed.build());
        } else {
            VersionRows.dropSummary(table, RowKeys.history(name, KeyHistory.firstNumberOf(head)));
            KeyHistory.put(table, name, changed.build());
        }
        return resultOf(head);
    }

    private WriteResult.Written append(Version before) {
        long number = takeNumber();
        // What lies past its end may still be read, so the append then goes to a chain of its own.
        boolean forks = before.getHasStaleTail()
                && ExtentChainRefCount.read(table, name, before.getChain()).isPinned();
        ExtentChain chain = chain(forks ? number : before.getChain());
        retention.makeWay(last.head(), chain.chain());
        if (forks) {
            chain.beginWith(before);
        } else if (before.getHasStaleTail()) {
            retention.forgetLongerThan(before);
            chain.clear(before.getSize(), before.getSize() + ContentReferences.sizeOf(write));
        }
        List<Content> pieces = ContentReferences.piecesOf(write);
        return publish(ContentDigests.removeFrom(before)
                .setNumber(number)
                .clearFirstNumber()
                .setChain(chain.chain())
                .setHasStaleTail(before.getHasStaleTail() && !forks)
                .setSize(chain.extend(before.getSize(), pieces, isContentRetained))
                .setEtag(etagOf(before.getEtag(), pieces, number - before.getChain() + 1)));
    }

    /** S3 clients take an ETag with a hyphen for one that is not the content's MD5. */
    private static String etagOf(String before, List<Content> pieces, long parts) {
        String all = before + pieces.stream().map(Content::getEtag).collect(joining());
        return Etag.of(ByteString.copyFrom(all, UTF_8)) + "-" + parts;
    }

    private Version.Builder withInputs(Version.Builder next) {
        if (!table.isCommandFromV40OrEarlier()) {
            return new OutputProvenance(last.previous()).passOnTo(next, write.getMadeFrom());
        }
        return write.hasMadeFrom() ? next.setMadeFrom(write.getMadeFrom()) : next;
    }

    private WriteResult.Written delete() {
        long number = takeNumber();
        // A commit deletes a key that it knows to be absent only to raise its number, as for a lock that came and went.
        boolean removesNothing = write.hasExpected()
                && !write.getIsRestored()
                && last.head().isEmpty()
                && !table.isCommandFromV40OrEarlier();
        if (!removesNothing) {
            retention.makeWay(last.head(), 0);
        }
        leaveTombstone(number);
        if (removesNothing || write.getVersioning() == Versioning.UNVERSIONED) {
            return new WriteResult.Written(number, 0, "");
        }
        Version marker = stamp(Version.newBuilder().setNumber(number).setIsDeleteMarker(true));
        KeyHistory.put(table, name, marker);
        return resultOf(marker);
    }

    private WriteResult.Written deleteForGood(Version version) {
        boolean isHead = current.equals(last.head());
        KeyHistory.remove(table, name, version);
        retention.discard(
                version, isHead ? 0 : last.head().map(Version::getChain).orElse(0L));
        long number = 0;
        if (isHead || retention.isCurrentMarker(version)) {
            number = takeNumber();
            last.head().filter(_ -> !isHead).ifPresent(orphan -> retention.displace(orphan, 0));
            reinstateNewest(number);
        }
        return new WriteResult.Written(number, 0, "", KeyHistory.idOf(version), version.getIsDeleteMarker());
    }

    /** It keeps its id and its date, but takes a new number, since those who remember a key's version expect it only to rise. */
    private void reinstateNewest(long number) {
        Optional<Version> next = retention
                .history()
                .newest()
                .filter(version -> write.hasAdmittedBy() && retention.isVisible(version))
                .map(version -> afterAbsence(version)
                        .setFirstNumber(KeyHistory.firstNumberOf(version))
                        .setNumber(number)
                        .clearNoncurrentMillis()
                        .clearIsCopy()
                        .setHasStaleTail(true)
                        .setEarlierModifiedMillis(VersionTimes.latestOf(last.previous()))
                        .build());
        if (next.isPresent() && !next.get().getIsDeleteMarker()) {
            KeyHistory.remove(table, name, next.get());
            makeHead(withInputs(next.get().toBuilder()).build());
        } else {
            next.ifPresent(marker -> KeyHistory.put(table, name, marker));
            leaveTombstone(number);
        }
    }

    private Version.Builder afterAbsence(Version version) {
        Version.Builder back = version.toBuilder();
        if (!table.isCommandFromV40OrEarlier()) {
            VersionRetention.noteAbsence(
                    back, version, Math.max(write.getModifiedMillis(), VersionTimes.latestOf(last.previous()) + 1));
        }
        return back;
    }

    private void leaveTombstone(long number) {
        last.dropSummary(table, name);
        table.delete(RowKeys.head(name));
        OriginDeletes.note(table, write);
        table.put(
                RowKeys.tombstone(name),
                withInputs(VersionTimes.timesOf(last.previous()).setNumber(number))
                        .addAllSkipped(skippedBefore(number))
                        .build()
                        .toByteString());
        retention.expire(Expiry.newBuilder()
                .setTombstone(number)
                .setWasAbsent(last.head().isEmpty() && !table.isCommandFromV40OrEarlier()));
        current.filter(removed -> !removed.getIsDeleteMarker())
                .ifPresent(_ -> new KeyEvents(shard, write).deleted(number));
    }

    private long takeNumber() {
        if (last.tombstone().isPresent()) {
            table.delete(RowKeys.tombstone(name));
        }
        long number = write.getVersion() != 0 ? write.getVersion() : last.nextNumber(shard.era());
        return displacesOrigin ? copies.keepPlace(number) : number;
    }

    /** A row that was staged before a revival may still take its old number. */
    private List<SkippedNumbers> skippedBefore(long number) {
        return number < firstNumberIn(shard.era()) || table.isCommandFromV40OrEarlier()
                ? last.previous().getSkippedList()
                : last.skippedBy(shard.era());
    }

    static long firstNumberIn(RecoveryEpoch era) {
        return RecoveryEpoch.versionAt(era.firstIndex()) + 1;
    }

    private WriteResult.Written publish(Version.Builder next) {
        Version version = stamp(next);
        makeHead(version);
        return resultOf(version);
    }

    private Version stamp(Version.Builder next) {
        copies.mark(next, current);
        next.setBucketId(write.getBucketId())
                .setIsVersioned(write.getVersioning() == Versioning.ENABLED)
                .setHadPredecessor(hasPredecessor())
                .setAdmittedAt(write.getAdmittedBy().getRevision())
                .setWrittenAt(new VersionAges(shard.state()).stamp());
        if (write.hasAbsence()) {
            next.setAbsence(write.getAbsence());
        }
        if (write.getIsRestored()) {
            return next.setModifiedMillis(write.getModifiedMillis())
                    .setEarlierModifiedMillis(last.lastNumber() == 0 ? 0 : VersionTimes.latestOf(last.previous()))
                    .build();
        }
        return VersionTimes.date(next, last.previous(), write.getModifiedMillis())
                .build();
    }

    private boolean hasPredecessor() {
        return write.getVersioning() == Versioning.ENABLED
                && !table.isCommandFromV40OrEarlier()
                && (current.isPresent()
                        || displacesOrigin
                        || write.getReplacedMillis() != 0
                        || retention
                                .history()
                                .newest()
                                .filter(retention::isVisible)
                                .isPresent());
    }

    private void makeHead(Version version) {
        List<SkippedNumbers> skipped = skippedBefore(version.getNumber());
        Version head = skipped.isEmpty()
                ? version
                : version.toBuilder().clearSkipped().addAllSkipped(skipped).build();
        putHead(new KeyEvents(shard, write).written(head, current));
    }

    private void putHead(Version head) {
        last.dropSummary(table, name);
        VersionRows.put(table, RowKeys.head(name), head);
    }

    private ExtentChain chain(long number) {
        return new ExtentChain(table, shard.state(), name, number);
    }

    private static WriteResult.Written resultOf(Version version) {
        return new WriteResult.Written(
                version.getNumber(),
                version.getSize(),
                version.getEtag(),
                KeyHistory.idOf(version),
                version.getIsDeleteMarker());
    }
}
