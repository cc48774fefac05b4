package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Gives a multipart upload that copies from its own target the two guards of {@link PutOperations#copy}. It replaces only the
 * version that it copied, or it would undo a write. And it must change something, because tools move by a copy and a delete.
 * Naming the version by its id restores it, which needs no change.
 */
final class SelfCopyInParts {
    private static final String VERSION = ObjectHeaders.NOTE_PREFIX + "source-version";
    private static final String OFFSET = ObjectHeaders.NOTE_PREFIX + "source-offset";
    private static final String NAMED_ID = ObjectHeaders.NOTE_PREFIX + "source-id";

    private SelfCopyInParts() {}

    /** What a copied part remembers of its source until the upload is completed. */
    static Metadata notesOn(Request copy, ObjectSlice source, ObjectName target) throws RequestFailure {
        return source.object().name().equals(target) && source.object().place().isLatest()
                ? new Metadata(
                        Metadata.NONE.contentType(),
                        Map.of(
                                VERSION,
                                Long.toString(source.object().version()),
                                OFFSET,
                                Long.toString(source.offset()),
                                NAMED_ID,
                                Long.toString(CopySource.versionIn(copy).orElse(0))))
                : Metadata.NONE;
    }

    /** The condition of the write that completes the upload, in place of the one that was asked for. */
    static Condition condition(
            MultipartUpload upload, List<ObjectSlice> parts, Condition asked, Supplier<Optional<ObjectVersion>> target)
            throws RequestFailure {
        List<Long> versions = parts.stream()
                .flatMap(part -> note(part, VERSION).stream())
                .distinct()
                .toList();
        if (versions.isEmpty()) {
            return asked;
        }
        if (versions.size() > 1) {
            throw ErrorCode.PRECONDITION_FAILED.because("The object changed while it was copied onto itself.");
        }
        long version = versions.getFirst();
        // If the version is gone, the store tells whether an earlier send of this completion replaced it.
        Optional<ObjectVersion> source = target.get().filter(current -> current.version() == version);
        if (source.isPresent()) {
            Preconditions.require(asked, source.get());
            if (areAllOf(source.get(), parts)
                    && parts.stream().anyMatch(part -> note(part, NAMED_ID).orElse(0L) == 0)) {
                requireNewMetadata(upload.metadata(), source.get());
            }
        }
        return new Condition.VersionIs(version);
    }

    private static boolean areAllOf(ObjectVersion source, List<ObjectSlice> parts) {
        long offset = 0;
        for (ObjectSlice part : parts) {
            if (!note(part, OFFSET).equals(Optional.of(offset))) {
                return false;
            }
            offset += part.length();
        }
        return offset == source.size();
    }

    /** An upload has no directive. Tools that were asked for no new metadata send the old, or none but perhaps a type. */
    private static void requireNewMetadata(Metadata wanted, ObjectVersion source) throws RequestFailure {
        Map<String, String> headers = ObjectHeaders.withoutNotes(wanted);
        if (!headers.isEmpty() && !headers.equals(ObjectHeaders.withoutNotes(source.metadata()))) {
            return;
        }
        String type = wanted.contentType();
        if (type.equals(source.metadata().contentType())
                || (headers.isEmpty() && type.equals(Metadata.NONE.contentType()))) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "A copy onto itself in parts needs new metadata, or it would change nothing.");
        }
    }

    private static Optional<Long> note(ObjectSlice part, String name) {
        return Optional.ofNullable(part.object().metadata().user().get(name)).map(Long::parseLong);
    }
}
