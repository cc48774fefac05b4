package dev.driftwood.gateway.http;

import java.util.Optional;
import java.util.function.Function;

/** Refuses a request that has the target and the credentials of one that was refused before it. It must never block. */
@FunctionalInterface
public interface QuickRefusal {
    /** Returns a small body, to go with the first refusal's status and headers, or nothing if the request should be handled as usual. */
    Optional<byte[]> of(Function<String, Optional<String>> header, String uncheckedBody);
}
