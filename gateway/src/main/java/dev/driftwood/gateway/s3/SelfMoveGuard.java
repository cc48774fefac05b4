package dev.driftwood.gateway.s3;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Keeps an object that is moved to where it is. With new metadata, such a move is a valid copy onto itself and then a valid delete.
 * A tool that says that it is moving is refused the copy. For those that do not, the copy marks its version, and the same tool is
 * refused a delete of it for a while. The mark is stored, since the delete may reach another node.
 */
record SelfMoveGuard(ObjectStore store) {
    static final String ATTRIBUTE = Metadata.CONTENT_ATTRIBUTE_PREFIX + "rewritten-by";

    /** Longer than those tools go on repeating a delete that fails. */
    static final Duration WINDOW = Duration.ofMinutes(2);

    /** How version 2 of the AWS CLI names its command, in its later and its earlier releases. */
    private static final Pattern MOVE_COMMAND = Pattern.compile("\\bcommand[#/]s3\\.mv\\b");

    /** s5cmd names only its SDK. */
    private static final String S5CMD = "aws-sdk-go/1.";

    /** The attributes for the version that a copy onto itself makes. */
    static Map<String, String> admitCopy(Request request) throws RequestFailure {
        if (MOVE_COMMAND.matcher(request.header("User-Agent").orElse("")).find()) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "A move onto itself would delete the object. To change its metadata, use `aws s3 cp`.");
        }
        return Map.of(ATTRIBUTE, silentMoverOf(request));
    }

    void admitDelete(ObjectName name, Request request, Instant now, Deadline deadline) throws RequestFailure {
        if (!silentMoverOf(request).isEmpty()
                && store.open(name, deadline)
                        .filter(object -> isMarked(object, request))
                        .filter(object ->
                                Duration.between(object.modified(), now).abs().compareTo(WINDOW) < 0)
                        .isPresent()) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "This tool has just copied the object onto itself, and a move onto itself would delete the object."
                            + " It is kept, with its new metadata. To delete it, wait " + WINDOW.toMinutes()
                            + " minutes, or use another tool.");
        }
    }

    /** Only s5cmd ends a move with a batch. The others send one to empty a folder. */
    void admitDeleteInBatch(ObjectName name, Request request, Instant now, Deadline deadline) throws RequestFailure {
        if (silentMoverOf(request).equals(S5CMD)) {
            admitDelete(name, request, now, deadline);
        }
    }

    /** After a copy to another name, the delete that follows is that of a true move. */
    void release(ObjectVersion source, Request request, Deadline deadline) {
        try {
            if (isMarked(source, request)) {
                var _ = store.write(new Mutation.SetAttribute(source.name(), ATTRIBUTE, ""), deadline);
            }
        } catch (StoreException _) {
            // The copy is saved, so its reply must not say otherwise. The mark runs out.
        }
    }

    private static boolean isMarked(ObjectVersion object, Request request) {
        return object.place().isLatest()
                && silentMoverOf(request).equals(object.metadata().user().get(ATTRIBUTE));
    }

    /** The tool, if it is one that moves an object onto itself without saying so. Of S3's clients, only s3cmd gives no name. */
    private static String silentMoverOf(Request request) {
        String agent = request.header("User-Agent").orElse("");
        if (agent.isEmpty() && request.header("Authorization").orElse("").startsWith("AWS")) {
            return "s3cmd";
        }
        if (agent.startsWith(S5CMD)) {
            return S5CMD;
        }
        return agent.startsWith("aws-cli/1.") ? "aws-cli/1" : "";
    }
}
