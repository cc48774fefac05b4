package dev.driftwood.base.load;

/**
 * The requests that share one allowance at the {@link AdmissionController}.
 *
 * @param runsFunctions whether its requests join the queues that functions wait in. Under overload, those are refused at
 *     once. Any other request waits its full time first, since its client would only ask again. Each has a connection
 *     of its own, which bounds their number
 */
public record AdmissionFlow(String name, Priority priority, boolean runsFunctions) {
    public static final AdmissionFlow OBJECT_READS = new AdmissionFlow("object reads", Priority.NEW, false);
    public static final AdmissionFlow OBJECT_WRITES = new AdmissionFlow("object writes", Priority.NEW, false);
    public static final AdmissionFlow OUTCOME_QUERIES = new AdmissionFlow("outcome queries", Priority.ACCEPTED, false);
    public static final AdmissionFlow RETRIES = new AdmissionFlow("retries", Priority.ACCEPTED, true);
    public static final AdmissionFlow BACKGROUND = new AdmissionFlow("background", Priority.BACKGROUND, true);

    /** New invocations of one function, or for one hot object. */
    public static AdmissionFlow ofInvocations(String name) {
        return new AdmissionFlow(name, Priority.NEW, true);
    }
}
