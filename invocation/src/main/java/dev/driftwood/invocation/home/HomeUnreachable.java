package dev.driftwood.invocation.home;

import dev.driftwood.replication.NotApplied;

/** A majority of an invocation's home did not answer in time, or had no room for the command. */
public final class HomeUnreachable extends Exception {
    private final boolean mayApply;

    HomeUnreachable(boolean mayApply, Exception cause) {
        super(
                "the invocation's home shard "
                        + (cause instanceof NotApplied.NoRoom ? "has no room: " : "did not answer: ")
                        + cause.getMessage(),
                cause);
        this.mayApply = mayApply;
    }

    /** For a command that accepts no send, so that it does not matter whether it applies. */
    HomeUnreachable beforeAcceptance() {
        return getCause() instanceof Exception cause ? new HomeUnreachable(false, cause) : this;
    }

    boolean isForLackOfRoom() {
        return getCause() instanceof NotApplied.NoRoom;
    }

    /** Whether the command may have been applied, or may be yet. */
    public boolean mayApply() {
        return mayApply;
    }
}
