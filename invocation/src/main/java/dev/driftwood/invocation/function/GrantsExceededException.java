package dev.driftwood.invocation.function;

/** A function would have had a grant that whoever deploys it, or rolls it back, lacks. Nothing was changed. */
public final class GrantsExceededException extends Exception {
    GrantsExceededException(String message) {
        super(message);
    }
}
