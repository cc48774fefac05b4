package dev.driftwood.cluster.membership;

/** No cluster was founded, because the seeds have had one. Asking again does not help. The message says what does. */
public final class EarlierClusterException extends Exception {
    EarlierClusterException(String marks) {
        super("These seeds have had a cluster before, so see that their data folders are mounted."
                + " If that cluster is gone for good, delete " + marks + ".");
    }
}
