package dev.driftwood.cluster.membership;

/** No cluster was founded, because the seeds have had one. Asking again does not help. The message says what does. */
public final class AlreadyFoundedException extends Exception {
    AlreadyFoundedException(String marks) {
        super("These seeds have had a cluster before, so see that their data folders are mounted."
                + " If that cluster is gone for good, delete " + marks + ".");
    }
}
