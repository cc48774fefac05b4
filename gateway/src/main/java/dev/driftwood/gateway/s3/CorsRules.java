package dev.driftwood.gateway.s3;

import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.wire.CorsConfiguration;
import dev.driftwood.gateway.wire.CorsRule;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Tells browsers which pages may use a bucket. The rules grant nothing by themselves: a request that they let through still
 * needs its signature.
 */
public final class CorsRules {
    private static final String ORIGIN = "Origin";
    private static final String REQUEST_METHOD = "Access-Control-Request-Method";
    private static final String REQUEST_HEADERS = "Access-Control-Request-Headers";

    private final BucketSetting<CorsConfiguration> setting;

    CorsRules(S3StoreAdapter storage) {
        setting = new BucketSetting<>(storage, "CORS", CorsConfiguration.parser());
    }

    /** Answers an {@code OPTIONS} request, which never has credentials. */
    public Response preflight(String bucket, Request request) throws RequestFailure {
        Optional<String> origin = request.header(ORIGIN);
        Optional<String> method = request.header(REQUEST_METHOD);
        if (origin.isEmpty() || method.isEmpty()) {
            throw ErrorCode.INVALID_REQUEST.because("A preflight needs " + ORIGIN + " and " + REQUEST_METHOD + ".");
        }
        // This may wait, so it comes before the list of headers, which can take many times as much as its text.
        Optional<CorsConfiguration> configuration = setting.get(bucket);
        List<String> headers = Stream.of(
                        request.header(REQUEST_HEADERS).orElse("").split(","))
                .map(name -> name.strip().toLowerCase(Locale.ROOT))
                .filter(name -> !name.isEmpty())
                .toList();
        CorsRule rule = configuration
                .flatMap(rules -> ruleFor(rules, origin.get(), method.get(), headers))
                .orElseThrow(() -> ErrorCode.CORS_FORBIDDEN.because(
                        "No CORS rule of this bucket allows that origin, method and headers."));
        Response response = allow(Response.empty(200), rule, origin.get());
        if (!headers.isEmpty()) {
            response.with("Access-Control-Allow-Headers", String.join(", ", headers));
        }
        return response.with("Vary", String.join(", ", ORIGIN, REQUEST_HEADERS, REQUEST_METHOD));
    }

    /** Lets the page that sent a request read its response, which may be an error. */
    public Response share(Response response, String bucket, String method, Optional<String> origin) {
        origin.ifPresent(page -> setting.getIfLeased(bucket)
                .flatMap(rules -> ruleFor(rules, page, method, List.of()))
                .ifPresent(rule -> allow(response, rule, page)));
        // A cache must not answer a script with what it fetched for an <img> tag, which sends no origin.
        return origin.isPresent() || setting.mayBeSet(bucket)
                ? response.with(
                        "Vary",
                        response.header("Vary").map(others -> others + ", ").orElse("") + ORIGIN)
                : response;
    }

    Response put(String bucket, Request request) throws IOException {
        setting.put(bucket, CorsDocument.parse(request.readBody(BucketSetting.MAX_DOCUMENT_BYTES)));
        return Response.empty(200);
    }

    Response get(String bucket) throws RequestFailure {
        return CorsDocument.write(setting.require(bucket, ErrorCode.NO_SUCH_CORS_CONFIGURATION))
                .toResponse();
    }

    Response delete(String bucket) throws RequestFailure {
        return setting.delete(bucket);
    }

    private static Optional<CorsRule> ruleFor(
            CorsConfiguration rules, String origin, String method, List<String> headers) {
        return rules.getRulesList().stream()
                .filter(rule -> rule.getMethodsList().contains(method)
                        && includes(rule.getOriginsList(), origin)
                        && headers.stream().allMatch(header -> includes(rule.getHeadersList(), header)))
                .findFirst();
    }

    private static boolean includes(List<String> patterns, String text) {
        return patterns.stream()
                .anyMatch(pattern -> Wildcards.match(pattern.toLowerCase(Locale.ROOT), text.toLowerCase(Locale.ROOT)));
    }

    private static Response allow(Response response, CorsRule rule, String origin) {
        if (rule.getOriginsList().contains("*")) {
            response.with("Access-Control-Allow-Origin", "*");
        } else {
            response.with("Access-Control-Allow-Origin", origin).with("Access-Control-Allow-Credentials", true);
        }
        if (rule.getExposedHeadersCount() > 0) {
            response.with("Access-Control-Expose-Headers", String.join(", ", rule.getExposedHeadersList()));
        }
        if (rule.hasMaxAgeSeconds()) {
            response.with("Access-Control-Max-Age", rule.getMaxAgeSeconds());
        }
        return response.with("Access-Control-Allow-Methods", String.join(", ", rule.getMethodsList()));
    }
}
