package dev.driftwood.gateway.s3;

import dev.driftwood.base.Deadline;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.InvalidNameException;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps an object that is moved to where it is. With new metadata, such a move is a valid copy onto itself and then a valid delete.
 *
 * <p>Nobody changes metadata in order to throw it away unseen. So the copy marks its version with its client, and that client's plain
 * delete is taken for the end of a move until it has used the object, or the mark has aged. The object's shard judges the delete in
 * the entry that would apply it, and by its own clock, so it does not matter which nodes take the requests.
 */
public record SelfMoveGuard(ObjectStore store) {
    public static final String ATTRIBUTE = Metadata.CONTENT_ATTRIBUTE_PREFIX + "rewritten-by";

    /** In place of a client: the object has been copied to another name, which may have been the start of a true move. */
    private static final String COPIED_ELSEWHERE = "copied";

    /** Longer than tools go on repeating a delete that fails. The shard's clock is coarse, which adds about a minute. */
    private static final Duration MARK_LIFE = Duration.ofMinutes(1);

    /** mc and s5cmd end all the moves of one command with one batch. */
    private static final Pattern BATCHING_MOVERS = Pattern.compile("MinIO|aws-sdk-go/1\\..*");

    private static final String FILE_TIME = "x-amz-meta-mtime";
    private static final Pattern SECONDS = Pattern.compile("-?\\d{1,19}(\\.\\d{1,9})?");

    private static final Duration LOOK_UP_PATIENCE = Duration.ofSeconds(1);

    /** How a program says which of its commands sends a request, as version 2 of the AWS CLI does. */
    private static final Pattern COMMAND = Pattern.compile("\\bcommand[#/](\\S+)");

    /** The attributes for the version that a copy onto itself makes. */
    static Map<String, String> admitCopy(Request request, Caller caller) throws RequestFailure {
        if (commandOf(request).equals("s3.mv")) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "A move onto itself would delete the object. To change its metadata, use `aws s3 cp`.");
        }
        return Map.of(ATTRIBUTE, clientOf(request, caller));
    }

    /** That is how rclone touches a file, which it may delete next without a look. Its moves keep the time, but may spell it anew. */
    static boolean onlyTouches(Request copy, ObjectVersion source) {
        String before = source.metadata().user().getOrDefault(FILE_TIME, "");
        String after = copy.header(FILE_TIME).orElse("");
        return programOf(copy).startsWith("rclone/")
                && Stream.of(before, after).allMatch(SECONDS.asMatchPredicate())
                && new BigDecimal(before).compareTo(new BigDecimal(after)) != 0;
    }

    /** For a delete that names neither a condition nor a version. */
    static Condition endsNoMove(Request request, Caller caller) {
        return new Condition.NotFreshlyMarked(ATTRIBUTE, clientOf(request, caller), MARK_LIFE);
    }

    static RequestFailure refusal() {
        return ErrorCode.INVALID_REQUEST.because(
                "This client has just copied the object onto itself, and a move onto itself would delete the object."
                        + " It is kept, with its new metadata. To delete it, send a HEAD for it first, or wait two minutes.");
    }

    /** A move deletes only what it has copied. A batch with an object that was never copied empties a folder, as do all of s3cmd's, which alone gives no name. */
    boolean mayEndAMove(Stream<ObjectName> batch, Request request, Deadline deadline) {
        if (programOf(request).isEmpty()) {
            return false;
        }
        if (BATCHING_MOVERS.matcher(programOf(request)).matches()) {
            return true;
        }
        Deadline patience = deadline.atMost(LOOK_UP_PATIENCE);
        try {
            return batch.takeWhile(_ -> !patience.hasPassed())
                    .flatMap(name -> store.open(name, patience).stream())
                    .allMatch(SelfMoveGuard::wasCopied);
        } catch (StoreException | InvalidNameException _) {
            return true;
        }
    }

    /** The client has read the object, so a delete that follows is meant. */
    void release(ObjectVersion read, Request request, Caller caller, Deadline deadline) {
        if (isMarked(read, request, caller)) {
            mark(read, "", deadline);
        }
    }

    /** So is one that follows a copy to another name. But its batch may also have objects that were moved to where they are. */
    void noteCopyElsewhere(ObjectVersion source, Request request, Caller caller, Deadline deadline) {
        if (source.place().isLatest() && (!wasCopied(source) || isMarked(source, request, caller))) {
            mark(source, COPIED_ELSEWHERE, deadline);
        }
    }

    private void mark(ObjectVersion object, String value, Deadline deadline) {
        try {
            var _ = store.write(
                    new Mutation.SetAttribute(
                            object.name(),
                            ATTRIBUTE,
                            value,
                            OptionalLong.empty(),
                            new Condition.VersionIs(object.version())),
                    deadline);
        } catch (StoreException _) {
            // The request itself has succeeded, so its reply must not say otherwise.
        }
    }

    private static boolean wasCopied(ObjectVersion object) {
        return object.metadata().user().containsKey(ATTRIBUTE);
    }

    private static boolean isMarked(ObjectVersion object, Request request, Caller caller) {
        String mark = object.metadata().user().get(ATTRIBUTE);
        return mark != null && object.place().isLatest() && mark.equals(clientOf(request, caller));
    }

    /** One program with one key. What follows the first word of a user agent differs from one request to the next. */
    private static String clientOf(Request request, Caller caller) {
        return Integer.toHexString(List.of(caller.accessKey(), programOf(request), commandOf(request))
                .hashCode());
    }

    private static String programOf(Request request) {
        return request.header("User-Agent").orElse("").split(" ", 2)[0];
    }

    private static String commandOf(Request request) {
        Matcher command = COMMAND.matcher(request.header("User-Agent").orElse(""));
        return command.find() ? command.group(1) : "";
    }
}
