package dev.driftwood.gateway.http;

import java.util.Optional;
import java.util.function.Function;

/** Refuses a request that has the target and the credentials of one that was refused before it. It must never block. */
@FunctionalInterface
public interface QuickRefusal {
    /** Returns a small response that is in memory, or nothing if the request should be handled as usual. */
    Optional<Response> of(Function<String, Optional<String>> header, String uncheckedBody);
}
