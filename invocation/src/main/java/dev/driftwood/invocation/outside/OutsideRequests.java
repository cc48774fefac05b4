package dev.driftwood.invocation.outside;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.HeaderPart;
import dev.driftwood.invocation.wire.Environment;
import dev.driftwood.invocation.wire.OutsideRequest;
import dev.driftwood.invocation.wire.Request;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** What a function may ask of another service, and what the platform adds to it. */
final class OutsideRequests {
    private static final String KEY_HEADER = "Idempotency-Key";
    private static final List<String> METHODS = List.of("GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS");
    private static final Pattern TOKEN = Pattern.compile("[\\w!#$%&'*+.^`|~-]+");
    private static final Pattern TEXT = Pattern.compile("[\\t -~]*");

    /** These decide where a request goes or where it ends. A compressed reply could bring a secret back unseen. */
    private static final Pattern PLATFORMS_OWN = Pattern.compile(
            "host|content-length|transfer-encoding|connection|keep-alive|upgrade|te|trailer|expect|accept-encoding"
                    + "|proxy-.*|driftwood-.*",
            Pattern.CASE_INSENSITIVE);

    private OutsideRequests() {}

    static Optional<String> objectionTo(Effect.Fetch fetch, Environment granted) {
        Optional<String> origin = HttpUrl.parse(fetch.url()).map(HttpUrl::origin);
        if (origin.isEmpty()) {
            return Optional.of("fetch needs an http or https URL in ASCII, without spaces, a user or a fragment");
        } else if (!granted.getOriginsList().contains(origin.get())) {
            return Optional.of("may not fetch from " + origin.get() + ": deploy it with --fetch " + origin.get());
        } else if (!METHODS.contains(fetch.method())) {
            return Optional.of("the method of a fetch is one of " + METHODS);
        } else if (fetch.headers().stream()
                .limit(1)
                .anyMatch(first -> first.name().isEmpty())) {
            return Optional.of("a header needs a name");
        }
        return fetch.headers().stream()
                .flatMap(part -> objectionTo(part, granted).stream())
                .findFirst();
    }

    private static Optional<String> objectionTo(HeaderPart part, Environment granted) {
        if (!(part.name().isEmpty() || TOKEN.matcher(part.name()).matches())
                || !TEXT.matcher(part.text()).matches()) {
            return Optional.of("a header's name is one word, and its value is one line of printable ASCII");
        } else if (PLATFORMS_OWN.matcher(part.name()).matches()) {
            return Optional.of("a function cannot set the header " + part.name());
        }
        return Optional.of(part.secret())
                .filter(secret -> !secret.isEmpty() && !granted.getSecretsList().contains(secret))
                .map(secret -> "may not use the secret " + secret + ": deploy it with --secret " + secret);
    }

    /** @param key is left out if the function has set its own */
    static OutsideRequest describe(Effect.Fetch fetch, Request invocation, String key) {
        var request = OutsideRequest.newBuilder()
                .setMethod(fetch.method())
                .setUrl(fetch.url())
                .setBody(fetch.body())
                .setInvocation(invocation.getId());
        fetch.headers()
                .forEach(part -> request.addHeadersBuilder()
                        .setName(part.name())
                        .setText(part.text())
                        .setSecret(part.secret()));
        if (fetch.headers().stream().noneMatch(part -> part.name().equalsIgnoreCase(KEY_HEADER))) {
            request.addHeadersBuilder().setName(KEY_HEADER).setText(key);
        }
        return request.build();
    }
}
