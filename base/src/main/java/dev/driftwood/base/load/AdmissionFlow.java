package dev.driftwood.base.load;

/** The requests that the {@link AdmissionController} refuses together. */
public record AdmissionFlow(String name, Kind kind) {
    public enum Kind {
        /** The calls of one function that are for no hot object. */
        FUNCTION,

        /** The calls for one hot object, whichever function reads it. */
        HOT_OBJECT,

        /** Requests that run no function. They may take long for their client's own reasons, such as a slow upload. */
        STORAGE,

        /** An answer is owed for it, so no other flow stands in its way. */
        ACCEPTED,

        /** Likewise, but all that have waited for a shard come at once when it returns. */
        RETRY,

        /** Nobody waits for it, so it stands in no other flow's way. */
        BACKGROUND
    }

    public static final AdmissionFlow OBJECT_READS = new AdmissionFlow("object reads", Kind.STORAGE);
    public static final AdmissionFlow OBJECT_WRITES = new AdmissionFlow("object writes", Kind.STORAGE);
    public static final AdmissionFlow OUTCOME_QUERIES = new AdmissionFlow("outcome queries", Kind.ACCEPTED);
    public static final AdmissionFlow RETRIES = new AdmissionFlow("retries", Kind.RETRY);
    public static final AdmissionFlow BACKGROUND = new AdmissionFlow("background", Kind.BACKGROUND);

    boolean isOfCallers() {
        return kind == Kind.FUNCTION || kind == Kind.HOT_OBJECT;
    }
}
