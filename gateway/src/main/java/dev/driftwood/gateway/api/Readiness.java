package dev.driftwood.gateway.api;

/** Whether a node is ready for requests, and if not, why. Anybody may ask, so the messages name no other node. */
public enum Readiness {
    READY(""),
    JOINING("This node has not joined a cluster yet. Its log says what it is waiting for."),
    WAITING_FOR_WITNESSES(
            "This node's replicas are held back until its witnesses answer. `driftwood status` names them, and says what"
                    + " to do if they are gone."),
    STARVED(
            "This node gets so little CPU that it does nothing but consensus. Look for a CPU quota or a greedy neighbour."),
    STARTING("This node is opening its replicas."),
    LEASE_EXPIRED(
            "This node cannot report to its witnesses in time, so it does not vote. Look for a slow disk or a lack"
                    + " of CPU."),
    ISOLATED("This node's calls to most other nodes go unanswered. Look for a network fault, which may be one-way."),
    DAMAGED(
            "One of this node's replicas is damaged or cannot be read, and has not been mended yet. Its log says which."),
    WARMING_UP("This node is applying what it has missed, loading functions and finding the shards' leaders.");

    private final String message;

    Readiness(String message) {
        this.message = message;
    }

    public String message() {
        return message;
    }
}
