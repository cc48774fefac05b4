package dev.driftwood.base.load;

/**
 * The requests that share one allowance at the {@link AdmissionController}.
 *
 * @param runsFunctions whether its requests join the queues that functions wait in. Under overload, those are refused at
 *     once. Any other request waits its full time first, since its client would only ask again. Each has a connection
 *     of its own, which bounds their number
 */
public record Flow(String name, Priority priority, boolean runsFunctions) {
    public static final Flow OBJECT_READS = new Flow("object reads", Priority.NEW, false);
    public static final Flow OBJECT_WRITES = new Flow("object writes", Priority.NEW, false);
    public static final Flow OUTCOME_QUERIES = new Flow("outcome queries", Priority.ACCEPTED, false);
    public static final Flow RETRIES = new Flow("retries", Priority.ACCEPTED, true);
    public static final Flow BACKGROUND = new Flow("background", Priority.BACKGROUND, true);

    /** New invocations of one function, or for one hot object. */
    public static Flow ofInvocations(String name) {
        return new Flow(name, Priority.NEW, true);
    }
}
