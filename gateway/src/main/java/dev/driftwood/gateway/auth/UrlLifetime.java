package dev.driftwood.gateway.auth;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.time.Duration;
import java.time.Instant;

/**
 * The longest time for which a presigned URL or form may be valid. URLs are signed without asking the cluster, and
 * most do not say when they were signed, so the limit is enforced when one is used: its expiry must not be further away
 * than this.
 */
public record UrlLifetime(Duration longest) {
    /** A URL of exactly the longest life must work at once, even if its signer's clock is a little ahead. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(30);

    void check(Instant expires, Instant now) throws RequestFailure {
        if (now.isAfter(expires)) {
            throw ErrorCode.ACCESS_DENIED.because("Request has expired");
        }
        require(Duration.between(now, expires).minus(CLOCK_TOLERANCE), ErrorCode.ACCESS_DENIED);
    }

    /** For a form that says when it was signed. Its signer may have read the clock twice. */
    void checkLife(Instant signed, Instant expires) throws RequestFailure {
        require(Duration.between(signed, expires).minus(CLOCK_TOLERANCE), ErrorCode.ACCESS_DENIED);
    }

    void require(Duration lifetime, ErrorCode refusal) throws RequestFailure {
        if (lifetime.compareTo(longest) > 0) {
            throw refusal.because("A URL may be valid for at most " + longest.toSeconds()
                    + " seconds on this cluster, which is its setting auth.max_url_life.");
        }
    }
}
