package dev.driftwood.lab.chaos.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** What a client asked. Objects are named {@code BUCKET/KEY}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(Request.Put.class),
    @JsonSubTypes.Type(Request.Get.class),
    @JsonSubTypes.Type(Request.Download.class),
    @JsonSubTypes.Type(Request.Trespass.class),
    @JsonSubTypes.Type(Request.Delete.class),
    @JsonSubTypes.Type(Request.Complete.class),
    @JsonSubTypes.Type(Request.Abort.class),
    @JsonSubTypes.Type(Request.CreateBucket.class),
    @JsonSubTypes.Type(Request.DeleteBucket.class),
    @JsonSubTypes.Type(Request.Listing.class),
    @JsonSubTypes.Type(Request.Replicas.class),
    @JsonSubTypes.Type(Request.Deploy.class),
    @JsonSubTypes.Type(Request.Watch.class),
    @JsonSubTypes.Type(Request.StartJob.class),
    @JsonSubTypes.Type(Request.Tally.class),
    @JsonSubTypes.Type(Request.Invoke.class),
    @JsonSubTypes.Type(Request.Find.class)
})
public sealed interface Request {
    /** A write's condition is one of these two, or the version that the object must have. */
    long ALWAYS = -1;

    long IF_ABSENT = 0;

    /** The object, prefix, function or invocation that it is about. */
    String subject();

    record Put(String subject, Digest content, long condition) implements Request {}

    record Get(String subject) implements Request {}

    /** A read of the bytes from {@code from} up to {@code to}, by a client that may be slow. */
    record Download(String subject, int from, int to) implements Request {}

    /** A read with a key whose revocation has returned. */
    record Trespass(String subject) implements Request {}

    record Delete(String subject) implements Request {}

    /** Completes the one multipart upload of its key, which others may be completing or aborting too. */
    record Complete(String subject, Digest content) implements Request {}

    record Abort(String subject) implements Request {}

    record CreateBucket(String subject) implements Request {}

    record DeleteBucket(String subject) implements Request {}

    record Listing(String subject) implements Request {}

    record Replicas(String subject) implements Request {}

    record Deploy(String subject) implements Request {}

    /** Makes a trigger for the prefix. */
    record Watch(String subject, String trigger) implements Request {}

    record StartJob(String subject, String job) implements Request {}

    /** Reads the lines that a trigger or a job has appended for the versions of one object. */
    record Tally(String subject, String trigger) implements Request {
        public static String bucketBeside(String watchedBucket) {
            return watchedBucket + "-tallies";
        }

        /** The object that has the lines. */
        public String key() {
            int slash = subject.indexOf('/');
            return bucketBeside(subject.substring(0, slash)) + "/" + trigger + subject.substring(slash);
        }

        /** Of the {@link Value} that is the version's first or second line. */
        public static String label(String version, int line) {
            return Value.of(version, line, Value.LEAST_BYTES).label();
        }

        /** Zero, which no version is, for a line that no trigger wrote. */
        public static long versionOf(String label) {
            return label.matches("\\d{1,18}\\..*") ? Long.parseLong(label.substring(0, label.indexOf('.'))) : 0;
        }
    }

    /** @param result what it must print, if that is known beforehand */
    record Invoke(
            String subject,
            String function,
            Script script,
            boolean async,
            @Nullable String result) implements Request {
        public static final String PROBE = "chaos_probe";

        /** Adds one to a counter under a lock, and prints what it was before. */
        public static final String COUNTER = "chaos_counter";
    }

    record Find(String subject) implements Request {}
}
