package dev.driftwood.wasm;

/** A module cannot be a function. The message is written for its author. */
public final class InvalidModuleException extends Exception {
    public InvalidModuleException(String reason) {
        super(reason);
    }

    public InvalidModuleException(String reason, Throwable cause) {
        super(reason, cause);
    }
}
