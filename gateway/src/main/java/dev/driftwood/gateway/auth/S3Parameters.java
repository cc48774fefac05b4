package dev.driftwood.gateway.auth;

import dev.driftwood.gateway.http.RequestTarget;
import java.util.Set;

/** Tells the query parameters that mean something to S3 from those that sites and social networks add to a link. */
public final class S3Parameters {
    private static final Set<String> NAMES =
            Set.of(("abac accelerate acl analytics annotation attributes continuation-token cors delete delimiter"
                            + " encoding-type encryption fetch-owner intelligent-tiering inventory key-marker legal-hold lifecycle"
                            + " list-type location logging marker max-buckets max-keys max-parts max-uploads metrics notification"
                            + " object-lock ownershipControls part part-number-marker partNumber policy policyStatus prefix"
                            + " publicAccessBlock renameObject replication requestPayment restore retention select select-type"
                            + " start-after tagging torrent upload-id-marker uploadId uploads version-id-marker versionId"
                            + " versioning versions website")
                    .split(" "));

    private S3Parameters() {}

    public static RequestTarget withoutOthers(RequestTarget target) {
        return target.withParameters(target.parameters().stream()
                .filter(parameter ->
                        NAMES.contains(parameter.name()) || parameter.name().startsWith("response-"))
                .toList());
    }
}
