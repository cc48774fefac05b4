package dev.driftwood.cluster.admission;

/**
 * Requests that stand in one line at the {@link Turnstile}.
 *
 * @param fare about what each costs the cluster, in look-ups
 * @param shares of the pace, against other flows that are waiting. Each function has a line, and all objects share two
 * @param isPatient whether its clients would only ask again at once, so that keeping them waiting is the cheaper answer
 */
public record Flow(String name, double fare, int shares, boolean isPatient) {
    public static final Flow OBJECT_READS = new Flow("object reads", 1, 4, true);
    public static final Flow OBJECT_WRITES = new Flow("object writes", 2, 4, true);

    /** They go first, and pay little so that they need not wait for the pace: an answer is owed for what has been accepted. */
    public static final Flow OUTCOMES = new Flow("outcomes", 0.25, 8, true);

    /** Questions that a node asks for clients who wait there. It is usually told without asking. */
    public static final Flow WAITERS = new Flow("waiters", 1, 1, true);

    private static final double INVOCATION_FARE = 4;

    /** Invocations that this node has refused before. In a line of their own, they cannot crowd out new ones. */
    public static final Flow RESENDS = new Flow("resends", INVOCATION_FARE, 1, true);

    /**
     * @param of a function, or a hot object
     * @param writes about how many each makes. It is rounded down, so that the flow keeps its line
     */
    public static Flow invocations(String of, int writes) {
        return new Flow(of, Math.max(INVOCATION_FARE, 2.0 * Integer.highestOneBit(writes)), 1, false);
    }
}
