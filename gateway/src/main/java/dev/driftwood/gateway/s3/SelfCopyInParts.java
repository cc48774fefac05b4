package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.auth.Caller;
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

    /** What the write that completes the upload takes: a condition in place of the one that was asked for, and further attributes. */
    record Guard(Condition condition, Map<String, String> attributes) {}

    static Guard guard(
            Request completion,
            Caller caller,
            MultipartUpload upload,
            List<ObjectSlice> parts,
            Condition asked,
            Supplier<Optional<ObjectVersion>> target)
            throws RequestFailure {
        List<Long> versions = parts.stream()
                .flatMap(part -> note(part, VERSION).stream())
                .distinct()
                .toList();
        if (versions.isEmpty()) {
            return new Guard(asked, Map.of());
        }
        if (versions.size() > 1) {
            throw ErrorCode.PRECONDITION_FAILED.because("The object changed while it was copied onto itself.");
        }
        long version = versions.getFirst();
        // If the version is gone, the store tells whether an earlier send of this completion replaced it.
        Optional<ObjectVersion> source = target.get().filter(current -> current.version() == version);
        if (source.isPresent()) {
            Preconditions.require(asked, source.get());
            if (areAllOf(source.get(), parts)) {
                if (parts.stream().anyMatch(part -> note(part, NAMED_ID).orElse(0L) == 0)) {
                    requireNewMetadata(completion, upload.metadata(), source.get());
                }
                return new Guard(new Condition.VersionIs(version), SelfMoveGuard.admitCopy(completion, caller));
            }
        }
        return new Guard(new Condition.VersionIs(version), Map.of());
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
    private static void requireNewMetadata(Request completion, Metadata wanted, ObjectVersion source)
            throws RequestFailure {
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
        if (headers.isEmpty() && mayHaveGuessedTheType(completion, source.name())) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "This copy onto itself changes only the content type, which version 1"
                            + " of the AWS CLI also does in a move. A move onto itself would delete the object."
                            + " To change the type, use `aws s3api copy-object`.");
        }
    }

    /** That tool keeps no metadata in such a copy, and sends the type that the name's extension suggests. */
    private static boolean mayHaveGuessedTheType(Request completion, ObjectName name) {
        return completion.header("User-Agent").orElse("").startsWith("aws-cli/1.")
                && name.key().lastIndexOf('.') > name.key().lastIndexOf('/');
    }

    private static Optional<Long> note(ObjectSlice part, String name) {
        return Optional.ofNullable(part.object().metadata().user().get(name)).map(Long::parseLong);
    }
}
