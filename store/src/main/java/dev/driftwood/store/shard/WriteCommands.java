package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.object.Absence;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MultipartCompletion;
import dev.driftwood.store.object.MultipartId;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.Original;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Attribute;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.CopyNote;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Notify;
import dev.driftwood.store.wire.Numbered;
import dev.driftwood.store.wire.OriginRecord;
import dev.driftwood.store.wire.Precondition;
import dev.driftwood.store.wire.RoundName;
import dev.driftwood.store.wire.RoundRows;
import dev.driftwood.store.wire.Settle;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;

/** Writes as {@link ObjectMachine} takes them. They come without an id, and with any content still inline. */
public final class WriteCommands {
    private WriteCommands() {}

    public static Write.Builder write(Mutation mutation, Instant now) {
        return switch (mutation) {
            case Mutation.Put put ->
                put(new PutRequest(put.name(), put.metadata(), put.condition()), inline(put.bytes()), now)
                        .mergeFrom(causedBy(put.causes()));
            case Mutation.PutBack(var earlier, var condition) ->
                put(
                                new PutRequest(earlier.name(), earlier.metadata(), condition),
                                Content.newBuilder().setEtag(earlier.etag()),
                                now)
                        .setContentOfVersion(earlier.version());
            case Mutation.Append append ->
                to(append.name(), Condition.ALWAYS, now)
                        .setAppend(inline(append.bytes()))
                        .mergeFrom(causedBy(append.causes()));
            case Mutation.SetAttribute(var name, String attribute, String value, var id) ->
                ofVersion(id, to(name, Condition.PRESENT, now))
                        .setSetAttribute(
                                Attribute.newBuilder().setName(attribute).setValue(value));
            case Mutation.DropCopy(var name, long version, var origin) ->
                asCopyFrom(
                        origin, to(name, new Condition.VersionIs(version), now).setDelete(true));
            case Mutation.Delete delete ->
                ofVersion(delete.versionId(), to(delete.name(), delete.condition(), now))
                        .setDelete(true);
        };
    }

    private static Write.Builder ofVersion(OptionalLong id, Write.Builder write) {
        id.ifPresent(write::setVersionId);
        return write;
    }

    public static Write.Builder put(PutRequest request, Content.Builder content, Instant now) {
        request.copy().ifPresent(copy -> copy.check(content.getEtag()));
        request.etag().ifPresent(content::setEtag);
        Write.Builder write = to(request.name(), request.condition(), now)
                .setPut(content)
                .setContentType(request.metadata().contentType())
                .putAllUserMetadata(request.metadata().user())
                .putAllUserMetadata(request.trailer().get())
                .addAllKeptAttributes(request.keptAttributes());
        request.original()
                .ifPresent(original -> write.setIsRestored(true)
                        .setVersion(original.newNumber())
                        .setReplacedMillis(orNow(original.replacedMillis(), now))
                        .setModifiedMillis(original.modified().toEpochMilli())
                        .setHasNoId(!original.hasId()));
        request.original()
                .map(Original::absence)
                .filter(absence -> !absence.equals(Absence.NONE))
                .ifPresent(absence -> write.getAbsenceBuilder()
                        .setFromMillis(absence.fromMillis())
                        .setUntilMillis(orNow(absence.untilMillis(), now)));
        request.original()
                .flatMap(Original::copy)
                .ifPresent(copy ->
                        write.getCopyNoteBuilder().setMark(copy.origin()).addAllOwnAttributes(copy.ownAttributes()));
        request.copy().ifPresent(copy -> {
            var _ = asCopyFrom(copy.origin(), write);
            if (copy.origin().getFiresTriggers()) {
                write.getNotifyBuilder().setWrittenMillis(now.toEpochMilli());
            }
        });
        request.original().filter(Original::isDeleteMarker).ifPresent(_ -> write.setDelete(true));
        return write;
    }

    private static Write.Builder asCopyFrom(OriginRecord origin, Write.Builder write) {
        return write.setCopiedFrom(origin.getId())
                .setCopyNote(CopyNote.newBuilder()
                        .setMark(origin.getCopyMark())
                        .setRequest(origin.getRequest())
                        .setSpell(origin.getSpell()));
    }

    private static long orNow(long millis, Instant now) {
        return millis == Absence.UNTIL_ITS_PUT ? now.toEpochMilli() : millis;
    }

    public static Write.Builder complete(MultipartCompletion completion, Instant now) {
        Write.Builder write = put(completion.put(), Content.newBuilder().setEtag(completion.etag()), now)
                .setCompletes(ticketOf(completion.upload()));
        completion
                .parts()
                .forEach(part ->
                        write.addPartsBuilder().setName(part.name().toString()).setVersion(part.version()));
        return write;
    }

    /** Neighbouring pieces that are in memory become one. An uploaded one is left as its ticket describes it. */
    public static Write.Builder change(Change change, List<Long> causes, Instant now) {
        Condition expected =
                change.expected().<Condition>map(Condition.Unchanged::new).orElse(Condition.ALWAYS);
        Write.Builder write = to(change.name(), expected, now)
                .setVersion(change.version())
                .setUndeletedSince(change.undeletedSince());
        return switch (change.edit()) {
            case KeyEdit.None _ -> write.setCheck(true);
            case KeyEdit.Delete _ -> write.setDelete(true).mergeFrom(causedBy(causes));
            case KeyEdit.Put(var pieces, var metadata) ->
                ContentReferences.setPieces(write, contentOf(pieces))
                        .setContentType(metadata.contentType())
                        .putAllUserMetadata(metadata.user())
                        .mergeFrom(causedBy(causes));
            case KeyEdit.Append(var pieces) ->
                ContentReferences.setPieces(write.setAppend(Content.getDefaultInstance()), contentOf(pieces))
                        .setContentType(Metadata.typeSuggestedBy(change.name()))
                        .mergeFrom(causedBy(causes));
        };
    }

    private static List<Content> contentOf(List<ContentPiece> pieces) {
        List<Content> content = new ArrayList<>();
        ByteString joined = ByteString.EMPTY;
        for (ContentPiece piece : pieces) {
            if (piece instanceof ContentPiece.Bytes(var bytes)) {
                joined = joined.concat(bytes);
            } else if (piece instanceof ContentPiece.Uploaded(var ticket, long size) && size > 0) {
                if (!joined.isEmpty()) {
                    content.add(inline(joined).build());
                    joined = ByteString.EMPTY;
                }
                content.add(RowDecoder.parse(ticket, Content.parser()));
            }
        }
        if (!joined.isEmpty() || content.isEmpty()) {
            content.add(inline(joined).build());
        }
        return content;
    }

    public static RoundRows rowsOf(RoundName transaction, Collection<ObjectName> names) {
        return RoundRows.newBuilder()
                .setRound(transaction)
                .addAllNames(names.stream().map(ObjectName::toString).toList())
                .build();
    }

    /** An offset past any object's end leaves the extents out. */
    public static Locate locateHead(ObjectName name) {
        return Locate.newBuilder()
                .setName(name.toString())
                .setOffset(Long.MAX_VALUE)
                .build();
    }

    public static Locate locateTargetOf(Write.Builder write) {
        Locate head = locateHead(ObjectName.ofStored(write.getName()));
        return write.hasVersionId()
                ? head.toBuilder().setVersionId(write.getVersionId()).build()
                : head;
    }

    public static Ticket ticketOf(MultipartId upload) {
        return Ticket.newBuilder()
                .setIssuedAt(upload.begunAt())
                .setNonce(upload.nonce())
                .setKeyHash(upload.key().value())
                .build();
    }

    /** A delete of just this version, with a ticket from that reading of the shard's clock. */
    public static Write.Builder deletionOf(String name, Version version, long clock) {
        return Write.newBuilder()
                .setName(name)
                .setTicket(Ticket.newBuilder()
                        .setIssuedAt(clock)
                        .setNonce(ThreadLocalRandom.current().nextLong()))
                .setDelete(true)
                .setPrecondition(Precondition.newBuilder().setVersionIs(version.getNumber()));
    }

    /** The same, but it leaves no delete marker, and the version need not be the head. */
    public static Write.Builder deletionForGoodOf(String name, Version version, long clock) {
        return deletionOf(name, version, clock).setVersionId(KeyHistory.firstNumberOf(version));
    }

    public static Command abort(MultipartId upload) {
        return Command.newBuilder().setAbortMultipart(ticketOf(upload)).build();
    }

    public static Content.Builder inline(ByteString bytes) {
        return Content.newBuilder().setInline(bytes).setEtag(Etag.of(bytes));
    }

    public static Numbered numbered(WriteId id, long mark) {
        return Numbered.newBuilder()
                .setWriter(id.writer())
                .setSequence(id.sequence())
                .setStep(id.step())
                .setMark(mark)
                .build();
    }

    public static Command settle(WriteId id, long mark) {
        return Command.newBuilder()
                .setSettle(Settle.newBuilder().setNumbered(numbered(id, mark)))
                .build();
    }

    private static Write causedBy(List<Long> causes) {
        return causes.isEmpty()
                ? Write.getDefaultInstance()
                : Write.newBuilder()
                        .setNotify(Notify.newBuilder().addAllCauses(causes))
                        .build();
    }

    private static Write.Builder to(ObjectName name, Condition condition, Instant now) {
        Precondition.Builder wire = Precondition.newBuilder();
        Write.Builder write = Write.newBuilder();
        if (condition instanceof Condition.Unchanged(var since)) {
            write.getExpectedBuilder()
                    .setVersion(since.version())
                    .setExists(since.exists())
                    .setNextVersion(since.nextVersion());
        }
        return write.setName(name.toString())
                .setModifiedMillis(now.toEpochMilli())
                .setPrecondition(
                        switch (condition) {
                            case Condition.Always _, Condition.Unchanged _ -> wire;
                            case Condition.Absent _ -> wire.setExists(false);
                            case Condition.Present _ -> wire.setExists(true);
                            case Condition.VersionIs(long version) -> wire.setVersionIs(version);
                            case Condition.EtagIs(String etag) -> wire.setEtagIs(etag);
                            case Condition.EtagIsNot(String etag) -> wire.setEtagIsNot(etag);
                        });
    }

    /** What a delete comes to if it would remove nothing from a key that stands so. */
    public static Optional<WriteResult> resultOfIdleDelete(Write.Builder delete, Located key) {
        Optional<Version> current = key.hasVersion() ? Optional.of(key.getVersion()) : Optional.empty();
        // Only the shard knows a version's age, so a condition on that is left to it.
        if (!KeyChange.holds(delete.getPrecondition(), current, _ -> Duration.ofMillis(Long.MAX_VALUE))) {
            return Optional.of(new WriteResult.ConditionFailed(current.isPresent()));
        }
        return current.isPresent() || delete.getAdmittedBy().getOrigin() != 0
                ? Optional.empty()
                : Optional.of(new WriteResult.Written(0, 0, ""));
    }
}
