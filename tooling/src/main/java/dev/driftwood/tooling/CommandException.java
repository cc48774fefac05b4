package dev.driftwood.tooling;

import org.jspecify.annotations.Nullable;

/** A command could not do what was asked. The message is for a person, and says what to do next. */
public class CommandException extends RuntimeException {
    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    /** For a wait that was interrupted. The thread stays interrupted. */
    public static CommandException interrupted(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new CommandException("interrupted", cause);
    }
}
