package dev.driftwood.invocation.home;

import dev.driftwood.replication.NotApplied;
import java.util.Objects;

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

    HomeUnreachable inDoubt() {
        return new HomeUnreachable(true, (Exception) Objects.requireNonNull(getCause()));
    }

    boolean isForLackOfRoom() {
        return getCause() instanceof NotApplied.NoRoom;
    }

    /** Whether the command may have been applied, or may be yet. */
    public boolean mayApply() {
        return mayApply;
    }
}
