package dev.driftwood.store.object;

import java.io.IOException;
import java.util.Optional;

/** A bucket's origin did not say what it has, so nothing can be concluded about an object that is not here. */
public final class OriginFailure extends IOException {

    private final boolean mayPass;

    /** @param message is shown to whoever may read the bucket, and speaks of the origin as "it" */
    public OriginFailure(String message, boolean mayPass) {
        super(message);
        this.mayPass = mayPass;
    }

    public static Optional<OriginFailure> behind(RuntimeException thrown) {
        return thrown.getCause() instanceof OriginFailure failure ? Optional.of(failure) : Optional.empty();
    }

    /** Whether the same request may succeed in a moment. */
    public boolean mayPass() {
        return mayPass;
    }

    public StoreException.Unavailable asUnavailable() {
        return new StoreException.Unavailable("the bucket's origin is needed, but " + getMessage(), this);
    }
}
