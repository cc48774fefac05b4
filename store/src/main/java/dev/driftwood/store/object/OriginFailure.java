package dev.driftwood.store.object;

import java.io.IOException;
import java.util.Optional;

/** A bucket's origin did not say what it has, so nothing can be concluded about an object that is not here. */
public final class OriginFailure extends IOException {

    private final boolean mayPass;
    private final boolean isDamage;

    /** @param message is shown to whoever may read the bucket, and speaks of the origin as "it" */
    public OriginFailure(String message, boolean mayPass) {
        this(message, mayPass, false);
    }

    private OriginFailure(String message, boolean mayPass, boolean isDamage) {
        super(message);
        this.mayPass = mayPass;
        this.isDamage = isDamage;
    }

    static OriginFailure ofDamage(String message) {
        return new OriginFailure(message, true, true);
    }

    /** Whether a request that has failed so several times may succeed later. Bytes that keep arriving damaged are stored so. */
    public boolean mayPassLater() {
        return mayPass && !isDamage;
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
