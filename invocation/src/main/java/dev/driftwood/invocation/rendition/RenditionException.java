package dev.driftwood.invocation.rendition;

import dev.driftwood.invocation.wire.CaptureFailure;
import dev.driftwood.invocation.wire.RenditionFault;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Why there is no rendition. Its message may be shown to anybody who holds the URL. No failure is ever kept. */
public final class RenditionException extends Exception {
    private static final long serialVersionUID = 1;

    public enum Reason {
        NO_SUCH_FUNCTION,
        NO_SUCH_OBJECT,
        BAD_OPTIONS,
        /** The function reached for something outside its grants, or those of the caller. */
        DENIED,
        FUNCTION_FAILED,
        /** Another try may succeed. */
        UNAVAILABLE,
        NO_ROOM
    }

    private final Reason reason;
    private final @Nullable CaptureFailure failure;

    RenditionException(Reason reason, String message) {
        this(reason, message, null);
    }

    private RenditionException(Reason reason, String message, @Nullable CaptureFailure failure) {
        super(message, null, false, false);
        this.reason = reason;
        this.failure = failure;
    }

    static RenditionException unavailable(String message) {
        return new RenditionException(Reason.UNAVAILABLE, message);
    }

    static RenditionException of(RenditionFault fault) {
        return new RenditionException(
                Reason.valueOf(fault.getReason()), fault.getMessage(), fault.hasFailure() ? fault.getFailure() : null);
    }

    RenditionException causedBy(CaptureFailure cause) {
        return new RenditionException(reason, getMessage(), cause);
    }

    /** Present if it was the function that failed. This may quote what the function has read. */
    Optional<CaptureFailure> failure() {
        return Optional.ofNullable(failure);
    }

    public Reason reason() {
        return reason;
    }

    @Override
    public String getMessage() {
        return Objects.requireNonNull(super.getMessage());
    }

    RenditionFault toWire() {
        RenditionFault.Builder fault =
                RenditionFault.newBuilder().setReason(reason.name()).setMessage(getMessage());
        failure().ifPresent(fault::setFailure);
        return fault.build();
    }
}
