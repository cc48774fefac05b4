package dev.driftwood.invocation.attempt;

/** The run cannot have this key as it needs it, so the function has to run again, and queue for it first. */
final class RerunException extends RuntimeException {
    private final String key;

    RerunException(String key) {
        super(null, null, false, false);
        this.key = key;
    }

    String key() {
        return key;
    }
}
