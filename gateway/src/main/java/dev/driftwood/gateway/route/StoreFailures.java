package dev.driftwood.gateway.route;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.store.object.InvalidNameException;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.object.StoreException;

/** Words what the store throws. Each error says whether a write may still apply. */
public final class StoreFailures {
    private StoreFailures() {}

    /** Anything that is not the store's own exception is a bug, about whose effects nothing is known. */
    public static RequestFailure explain(RuntimeException thrown) {
        String cause = " (" + thrown.getMessage() + ")";
        return switch (thrown) {
            case StoreException.Unavailable _
            when thrown.getCause() instanceof OriginFailure origin ->
                ErrorCode.ORIGIN_UNAVAILABLE.because("The bucket's origin is needed, but " + origin.getMessage()
                        + ". If this was a write, it was not applied and never will be.");
            case StoreException.Unavailable _, StoreException.VersionGone _ ->
                ErrorCode.SERVICE_UNAVAILABLE.because(
                        "Too few replicas answered. If this was a write, it was not applied and never will be."
                                + cause);
            case StoreException.OutcomeUnknown _ ->
                ErrorCode.OUTCOME_UNKNOWN.because(
                        "The write was not confirmed in time. It may have applied, and may still apply." + cause);
            case StoreException.DiskFull _ ->
                ErrorCode.STORAGE_FULL.because("A disk is full. The write was not applied and never will be." + cause);
            case InvalidNameException invalid ->
                (switch (invalid.fault()) {
                            case BAD_BUCKET -> ErrorCode.INVALID_BUCKET_NAME;
                            case BAD_KEY -> ErrorCode.INVALID_ARGUMENT;
                            case KEY_TOO_LONG -> ErrorCode.KEY_TOO_LONG;
                        })
                        .because("Bad name: " + invalid.getMessage() + ".");
            default ->
                ErrorCode.INTERNAL_ERROR.because(
                        "The node failed unexpectedly; its log says how. If this was a write, it may still apply.");
        };
    }
}
