package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.EntityTags;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpDates;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import java.time.Instant;
import java.util.Optional;

/** Conditional requests, evaluated in the order of RFC 9110, section 13.2.2. */
final class Preconditions {
    private static final String IF_VERSION = "X-Driftwood-If-Version";

    private Preconditions() {}

    /**
     * Whether to send the object, or else "not modified".
     *
     * @param prefix what the headers' names start with: a copy has its own set for its source
     */
    static boolean allowRead(Request request, String prefix, ObjectVersion object) throws RequestFailure {
        boolean unchanged = request.header(prefix + "if-match")
                .map(etags -> EntityTags.matchStrongly(etags, object.etag()))
                .or(() -> date(request, prefix + "if-unmodified-since").map(since -> !modifiedSince(object, since)))
                .orElse(true);
        if (!unchanged) {
            throw failed();
        }
        return request.header(prefix + "if-none-match")
                .map(etags -> !EntityTags.matchWeakly(etags, object.etag()))
                .or(() -> date(request, prefix + "if-modified-since").map(since -> mayHaveChangedSince(object, since)))
                .orElse(true);
    }

    /** The condition that the store checks in the same step as the write. */
    static Condition forWrite(Request request, ObjectName name, Caller caller) throws RequestFailure {
        return permitted(conditionIn(request), name, caller);
    }

    /** The same, or that the key's newest version or delete marker has a number. Unlike an ETag, that never returns. */
    static Condition forWrite(Request request, ObjectName name, Caller caller, ObjectStore store)
            throws RequestFailure {
        Condition standard = forWrite(request, name, caller);
        Optional<String> number = request.header(IF_VERSION);
        if (number.isEmpty()) {
            return standard;
        }
        if (!standard.equals(Condition.ALWAYS) || !number.get().matches("\\d{1,18}")) {
            throw ErrorCode.INVALID_ARGUMENT.because(IF_VERSION + " takes a number, and no other condition beside it.");
        }
        return store.following(name, Long.parseLong(number.get()), Api.deadline())
                .orElseThrow(Preconditions::failed);
    }

    /**
     * An ETag is a hash of the content, so whoever may name one in a condition can test guesses at that content. Such a
     * condition needs the right to read. Asking only whether the object exists does not.
     */
    static Condition permitted(Condition condition, ObjectName name, Caller caller) throws RequestFailure {
        if (condition instanceof Condition.EtagIs || condition instanceof Condition.EtagIsNot) {
            caller.requireRead(name.toString());
        }
        return condition;
    }

    private static Condition conditionIn(Request request) throws RequestFailure {
        Optional<String> match = request.header("If-Match");
        Optional<String> noneMatch = request.header("If-None-Match");
        String etag = match.or(() -> noneMatch).orElse("");
        if ((match.isPresent() && noneMatch.isPresent()) || etag.contains(",")) {
            throw ErrorCode.NOT_IMPLEMENTED.because(
                    "A write takes one condition: If-Match or If-None-Match, with one ETag or *.");
        }
        if (match.isPresent()) {
            return matching(etag);
        }
        if (noneMatch.isPresent()) {
            return etag.equals(EntityTags.ANY)
                    ? Condition.ABSENT
                    : new Condition.EtagIsNot(EntityTags.unquote(etag.replace(EntityTags.WEAK, "")));
        }
        return Condition.ALWAYS;
    }

    /** For a write that will replace this version and no other. */
    static void require(Condition condition, ObjectVersion object) throws RequestFailure {
        boolean holds = switch (condition) {
            case Condition.Always _, Condition.Present _ -> true;
            case Condition.Absent _ -> false;
            case Condition.VersionIs(long version) -> object.version() == version;
            case Condition.Unchanged(var since) -> object.version() == since.version();
            case Condition.EtagIs(String etag) -> object.etag().equals(etag);
            case Condition.EtagIsNot(String etag) -> !object.etag().equals(etag);
        };
        if (!holds) {
            throw failed();
        }
    }

    static Condition matching(String etag) {
        return etag.equals(EntityTags.ANY) ? Condition.PRESENT : new Condition.EtagIs(EntityTags.unquote(etag));
    }

    static RequestFailure failed() {
        return ErrorCode.PRECONDITION_FAILED.because("The object does not meet the request's condition.");
    }

    private static Optional<Instant> date(Request request, String header) {
        return request.header(header).flatMap(HttpDates::parse);
    }

    /** A client that has the date of an earlier version must get this one, even if this one has the same date. */
    private static boolean mayHaveChangedSince(ObjectVersion object, Instant since) {
        return modifiedSince(object, since) || object.earlierModified().getEpochSecond() >= since.getEpochSecond();
    }

    private static boolean modifiedSince(ObjectVersion object, Instant since) {
        return object.modified().getEpochSecond() > since.getEpochSecond();
    }
}
